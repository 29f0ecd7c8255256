# The full-size job, on 250 machines

**Decision.** 400 machines could not be had, so we ran the largest size that could, with the rows that each worker would have at full size: 130 million. That is `nightly` 1250 on 250 workers, **five eighths of the full-size job**.
We first found what breaks on 8 and on 40 machines.

    bin/evenjoin node worker ... --copies 2
    harness/full-size generate join verify --scale 1250 --seed 27101 --cluster /data/node    # 2000 is the full size
    harness/run faults load full-size-logs/events/APPLICATION

## The run

25 billion clicks and 7.5 billion impressions take 706 GB in 13,000 files. Their full join has 1,900,005,073,762 rows, and takes 721 GB in 9,390 files. The workers are virtual machines of two cores, 8 GiB and
24 GB of disk, with two copies in HDFS and encryption on. Their network uses their cores. The driver shares a machine of eight cores with the master and the name node. Each row is one run.

| | seconds | times 500 cores | load ratio in rows and bytes: reported | from the event log | verified |
| --- | --- | --- | --- | --- | --- |
| calm, `6c20bfe7` | **226** | 113,000 | 1.26, 1.25 | 1.26, 1.24 | yes |
| calm, `ac773a0f`, with at most 1,500 buckets | 216 | 108,000 | 1.30, 1.29 | 1.30, 1.24 | only the count of rows |
| a tenth of the workers failing, `ac773a0f` | 340 | 170,000 | 1.30, 1.32 | 1.35, 1.39 | yes |
| the goal at full size, and the aim | | 450,000 and 240,000 | 1.5 and 1.25 | | |

At the same rate the full size would take **181,000 core-seconds**. Expect somewhat more, since a core's rate falls as the cluster grows: here it was half that of the rehearsal on 40 machines, though each core also wrote 1.4 times the rows.
The driver had a heap of 8 GiB, and held at most 462 MB after a collection. Generating took 139 s, and verifying 465 s, or 280 s with the reference already known. The whole experiment cost 382 core-hours, of which the calm join was 31.

**Where the calm run's time went.** It spent 17.5 s before its first task, 7 on the profile, 36.5 on routing, 155 on joining and about 4 on a second round. 107 keys were hot in both tables.
Its tasks computed for 32,900 core-seconds, waited 28,600 for the shuffle and 24,800 for HDFS, and the cores had no task for 14,900.

**The faults** struck about 125 s into the job. For 70 s, twelve workers were cut off and eight frozen, and five more lost power for 60 s. Three others had broken links that we had not planned.
The job made no progress for about 75 s, since some input files had both their copies on those machines. That is longer than the minute after which [the rehearsal gave up](#input-out-of-reach).

**Fewer, larger buckets** are the next thing to try. The calm run fetched 819 GB in 11.7 million blocks, of 70 kB each. With 1,500 buckets there were 4.3 million, and the join stage took 133 s for 155, although it spilled 386 GB.
But that run, of a later build, also shuffled a tenth fewer bytes and wrote 4% fewer, so one run cannot say how much the buckets gave. We kept the default, which spills nothing.

**The footers** kept the driver's processors busy for most of the start, at 3.5 ms each, and it read each twice. `FooterCache` now keeps them from planning to scanning. On these tables, the first task then started after
15.5 and 16.2 s, against 23.5 and 22.6 s without it. We do not know why that build's start without it was 5 s longer than that of `6c20bfe7`.

## The rehearsal

`nightly` 200 is 4 billion clicks and 1.2 billion impressions, 113 GB. Its full join has 212,714,528,536 rows and takes 111 GB. The 40 workers are virtual machines of two cores, 8 GiB and
24 GB of disk, with two copies in HDFS and encryption on. Their network uses their cores. Each row is one run.

| | seconds | times 80 cores | load ratio in rows and bytes: reported | from the event log |
| --- | --- | --- | --- | --- |
| calm, `7c63797e` | 111.3 | 8,900 | 1.33, 1.34 | 1.33, 1.23 |
| four workers away for a minute, `7c63797e` | [failed after 130](#input-out-of-reach) | | | |
| the same faults, `1bf5983e`; verified | 144.6 | 11,600 | 1.38, 1.39 | 1.51, 1.28 |

The calm result was removed without a check, but had as many rows as the verified one. The event log's average includes the four that were away, and its bytes are compressed ones.
In the calm run, the start took 5 s, the profile 4, routing 22 and joining 79. The driver's heap held at most 92 MB after a collection. Of the 36 disks that met no fault, the fullest had 7.8 GB left.
Generating took 103 s and verifying 286 s.

From this we predicted 120,000 to 180,000 core-seconds for the full size. The run above points to the very top of that range, or beyond it.

## What broke, or would have

Only the last of these failed on a cluster. We found the others by running one slice of the tables, or by following the code with the full size's numbers.

| problem | what we did |
| --- | --- |
| `generate` overflowed at any scale above 107, because DuckDB multiplies whole numbers in 32 bits. | The scale is a `BIGINT`. |
| `verify` would have shuffled 135 million Parquet files: one for each of 20,800 inputs and 6,500 partitions. Writing one costs 1.3 ms. | At most 1,600 partitions, and a mapper takes several files.  |
| A bucket of 670 MB is larger than a task should be, so there would be a task for every unit. The tiles would run last and alone, and whoever was free would take them all, up to the cap of 1.7. | No more tasks than large units, so each has a bucket and some tiles. |
| One data node holds more than the 4 GiB that a commit copies by itself. Had it missed four heartbeats just then, the job would have started over. | The commit waits up to two minutes for it, or for new replicas. |
| The driver read the 20,800 footers on 16 threads, and one table after the other. | 64 threads, both tables at once, and one request for the scan's read. |
| Input was out of reach for longer than the job waited. | See below. |

Buckets of the full size cost nothing: on 8 machines, `nightly` 40 took 105 s with 96 buckets of 11 million rows, and 110 to 112 s with the usual number.

### Input out of reach

Halfway through the join stage, two workers were cut off and one frozen for 70 s, and one lost power for 60 s. With two copies, an input file was on two of those four, and its mapper had to run again.
The job waited its 60 s and failed with `TOO_FEW_MACHINES`, a few seconds before they came back. That was as documented, but a job that gives up discards all its work, and a machine takes minutes to restart.
So a job now waits as much longer as it has worked, up to ten more timeouts.

The same faults then cost 33 s. **That run did not test the change,** since no mapper happened to need such a file; the name node had made new copies in between.

## Reading locally

On 8 machines, each sent over 100 MB a second while it was only scanning, although Spark called nine tasks in ten local. A task reads about three files, and only its largest was on its machine.
Now each file is assigned to one of its hosts, and the files are ordered by host before they are cut into tasks (`Splits.byHost`). A join that feeds Spark's operators keeps the order of the paths, since
its rows must come in the same order even after HDFS has moved a block.

| `nightly` 40 on 8 machines | whole job, seconds | profile and routing | one worker sends while routing, MB a second |
| --- | --- | --- | --- |
| before | 112.1, 109.7 | 31 | 48 to 156 |
| after, and with hexadecimal ids packed | 94.8 | 25 | 0 to 2 |

We did not time the two changes apart. Packing took the shuffle from 30.9 to 24.7 GB.

## Where the rehearsal's time went

The machines are busy, and mostly not with our code. Of one worker's 80 core-seconds in the join stage, the tasks took 20, the network's tunnels 18 and the shuffle's threads 7, and the host took about 11.
So we left alone an idea that looked good on paper: reading local blocks without the data node, which is a tenth of the routing's CPU.
