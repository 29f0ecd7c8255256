# Towards the customer's job: a rehearsal at a tenth of the size

**Decision.** Each worker gets the rows that it would have at full size, 130 million, and we first find what breaks on 8 and on 40 machines. **The full size has not run:** a start of
400 machines failed, and so did one of 200 straight after it. Everything for it is scripted.

    bin/evenjoin node worker ... --copies 2
    harness/full-size generate join verify --scale 200 --seed 20001 --cluster /data/node    # 2000 is the full size
    harness/run faults load full-size-logs/events/APPLICATION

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

**A prediction.** Ten times the rows at this rate are 89,000 core-seconds, where 450,000 are allowed and 240,000 the aim. On 200 machines a core reached [76% of its rate on 32](runs/cluster-0.2.md), and in 0.1
on 400 [half of its rate on 16](runs/benchmarks-0.1.md#on-400-machines). So we expect 120,000 to 180,000.

## What broke, or would have

Only the last of these failed on a cluster. We found the others by running one slice of the tables, or by following the code with the full size's numbers.

| problem | what we did |
| --- | --- |
| `generate` overflowed at any scale above 107, because DuckDB multiplies whole numbers in 32 bits. | The scale is a `BIGINT`. |
| `verify` would have shuffled 135 million Parquet files: one for each of 20,800 inputs and 6,500 partitions. Writing one costs 1.3 ms. | At most 1,600 partitions, and a mapper takes several files. Partitions of the full size, which may spill, are untried. |
| A bucket of 670 MB is larger than a task should be, so there would be a task for every unit. The tiles would run last and alone, and whoever was free would take them all, up to the cap of 1.7. | No more tasks than large units, so each has a bucket and some tiles. Only a unit test shows it. |
| One data node holds more than the 4 GiB that a commit copies by itself. Had it missed four heartbeats just then, the job would have started over. | The commit waits up to two minutes for it, or for new replicas. |
| The driver reads each of 20,800 footers twice, at first on 16 threads and one table after the other. | 64 threads, both tables at once, and one request for the scan's read. Not timed at that size. |
| Input was out of reach for longer than the job waited. | See below. |

Buckets of the full size cost nothing: on 8 machines, `nightly` 40 took 105 s with 96 buckets of 11 million rows, and 110 to 112 s with the usual number.

### Input out of reach

Halfway through the join stage, two workers were cut off and one frozen for 70 s, and one lost power for 60 s. With two copies, an input file was on two of those four, and its mapper had to run again.
The job waited its 60 s and failed with `TOO_FEW_MACHINES`, a few seconds before they came back. That was as documented, but a job that gives up discards all its work, and a machine takes minutes to restart.
So a job now waits as much longer as it has worked, up to ten more timeouts.

The same faults then cost 33 s. **That run did not test the change,** since no mapper happened to need such a file; the name node had made new copies in between. Only a unit test has the longer wait.

## Reading locally

On 8 machines, each sent over 100 MB a second while it was only scanning, although Spark called nine tasks in ten local. A task reads about three files, and only its largest was on its machine.
Now each file is assigned to one of its hosts, and the files are ordered by host before they are cut into tasks (`Splits.byHost`). A join that feeds Spark's operators keeps the order of the paths, since
its rows must come in the same order even after HDFS has moved a block.

| `nightly` 40 on 8 machines | whole job, seconds | profile and routing | one worker sends while routing, MB a second |
| --- | --- | --- | --- |
| before | 112.1, 109.7 | 31 | 48 to 156 |
| after, and with hexadecimal ids packed | 94.8 | 25 | 0 to 2 |

We did not time the two changes apart. Packing took the shuffle from 30.9 to 24.7 GB.

## Where the time goes

The machines are busy, and mostly not with our code. Of one worker's 80 core-seconds in the join stage, the tasks took 20, the network's tunnels 18 and the shuffle's threads 7, and the host took about 11.
So we left alone two ideas that looked good on paper: reading local blocks without the data node (a tenth of the routing's CPU), and a cap on the load that rises with time and not with declines.

## What is left

- The run itself. At that size the profile will probably miss about 80 of the bots' keys, and take a second round for them.
