# The full-size job on 400 machines

## The questions

One machine has no network between its cores and no copies of its result, so it cannot answer these:

1. On 16 machines of two cores, each with its share of the full size, where does the time of `nightly` go? Do smaller encodings or a compressed shuffle pay there?
2. Does the look-back resume after its driver's machine has died, when the same command runs on another machine?
3. On twelve machines of four cores, how do the logs of 0.3 compare with tuned Spark, and do the smallest encodings save time?
4. What does recording finished ranges cost a calm job on HDFS? Eight machines of two cores run it with and without, in turn.
5. Does the full-size job run? That is 40 billion x 12 billion rows on 400 machines, verified, in at most 120,000 core-seconds.
6. That run showed workers that idle at their cap. Does a looser cap win the cost of recording back, on the same eight machines of two cores?

The machines are virtual, with 4 GiB a core, HDFS and encryption on. Their network uses their cores, and their processors differ. The driver had a machine of its own. Each time is a whole cold process, and every run is shown.

## Sixteen of the 400 machines

`nightly` 80, with seed 80131, has 45.2 GB and gives 72,892,718,564 rows. It ran on 16 machines of two cores, with two copies. These results were not verified.

| build | seconds | before `route 1` | `route 1` | `join 1` |
| --- | --- | --- | --- | --- |
| 4dc6c761 | 210 | 33 | 35 | 128 |
| 718db8c9 | 204 | 27 | 34 | 121 |
| 718db8c9 with `spark.evenjoin.resume=off`, under a profiler | 179 | 23 | 34 | 109 |

So the work on logs gained nothing here, where nearly every row has a partner. With one run of each, we cannot say whether recording finished ranges costs the difference of the last two rows; the profile, which records nothing, differs as much.
The tasks of `join 1` ran for 3,445 s and used 822 s of CPU, so they mostly wait for the network and for HDFS. A shuffle in zstd saved 3% of the bytes. We stopped that run, which was on course to be slower.

In `profile`, 60% of the time went to seeks in HDFS, since each one opened a new connection with its handshake. Reading each range with one request mended that (500ce882).

## The look-back resumes

`look-back` 90 has 63.3 GB. It ran on 16 machines of one core, on b4808302 with the reads of ranges. Its profile took 43 s, where it had [taken 85](logs-on-clusters.md#a-cores-part-of-the-look-back).
The driver was killed after 487 s, at 90%. The same command on another machine took over 522,603,282 of the 695,763,712 rows, so it wrote 24.9% of them again or for the first time. The load ratios were 1.23 and 1.26, and a fiftieth of the keys was verified.

The second run took 297 s, where the first had 22 s left. It had to read both tables again for the ranges that were missing.

## Twelve machines of four cores

This is 226799da, which has the defaults of 0.3, with three copies. Spark is tuned as [before](logs-on-clusters.md#twelve-machines-of-four-cores), and its results were not checked.

| | evenjoin | with `smallestEncodings=never` | result in GB: default; never | Spark | speed | verified |
| --- | --- | --- | --- | --- | --- | --- |
| `nightly` 30 | 65.1, 66.1, 65.9 | 79.9 (the cluster's first job), 67.0, 65.9 | 14.7; 16.9 | | | one whole result |
| `enrichment` 18 | 41.4, 42.9, 43.0 | 43.0, 44.0 | 4.19; 4.44 | 77.6, 82.6 | 1.9x | a twentieth of one |
| `conversions` 20 | 30.9, 28.2, 28.0 | | | 87.0, 82.5 | 3.0x | a tenth of one |

The smallest encodings save 6 to 13% of the bytes, and cost no time. They save none that we could measure, either. `enrichment` shuffled 5.9 GB, and Spark 31.8.

## The full size

    harness/full-size generate join verify --scale 2000 --seed 30108 --cluster /data/node

This is aa8b4486 at its defaults, on 400 machines of two cores with two copies. The driver shared a machine of eight cores with the master and the name node.
40 billion clicks and 12 billion impressions take 1,129 GB in 20,800 files. **Their full join committed in 294 s, and `verify` found all its 3,382,848,569,246 rows to be DuckDB's.** It takes 1,027 GB in 11,577 files.
The load ratio was 1.39 in rows and 1.37 in bytes. No executor was lost, and the driver's heap held at most 812 MB after a collection. Generating took 166 s, and verifying 680 s.

That is **235,000 core-seconds, where the goal was 120,000**. [The run on 250 machines](../full-size.md) had projected 181,000 or somewhat more, and [the floor on machines of one core](logs-on-clusters.md#the-falling-rate-is-the-networks) points to 175,000. The floor was not run at this size.

| seconds, with the same rows for each machine | 8 machines | 400 machines |
| --- | --- | --- |
| before `route 1` | 10 | 45 |
| `route 1` | 24 | 43 |
| `join 1` | 76 | 182 |
| a second round, and the commit | | 14 |
| a core's wait for the shuffle in `join 1` | 2.5 | 44 |
| a core's CPU in the tasks of `join 1` | 22 | 34 |

- **Before routing,** four stages of 325 tasks read the footers until second 16, `measure` took 12 s, `profile` 7, and merging the samples in twelve tasks 6. The median task of each of the larger stages took 2 s or less, so these wait for cold code and for their slowest machine.
- **`route 1`** shuffled 1,205 GB. Its median task took 4 s and its slowest 25, and a fifth of the cores' time had no task that counted.
- **`join 1`** fetched 28.8 million blocks of about 42 kB, which is 36,000 for a core. That is just above the size at which a second pass merges them by host. Whether that pass would pay here was not tried.
- **59 of the 800 cores had no unit** from second 50 to second 130 of `join 1`, and some from second 16 on. [The next section](#recording-finished-ranges) has the cause.
- Four tasks on two slow machines took about 140 s in place of 25. Progress stood at 91% for the stage's last 20 s or so.

The run cost 385 core-hours. An earlier attempt with the same seed cost 282, and has no result: the machine from which we controlled it was shut down at 48% of the join, which ended the cluster. Its stages had taken as long until then, with 49 s before routing and 43 s for it.

## Recording finished ranges

`nightly` 40 has 23 GB. It ran in turn on two clusters of eight machines of two cores, with two copies. The second cluster's machines were slower. One whole result was verified on each.

| | seconds | `join 1` | load ratio in rows |
| --- | --- | --- | --- |
| first cluster, aa8b4486 with `spark.evenjoin.resume=off` | 104, 110, 106 | 69, 73, 70 | 1.21, 1.23, 1.10 |
| the same at its defaults | 112, 121, 110 | 76, 81, 73 | 1.32, 1.35, 1.32 |
| second cluster, with the old cap | 154, 144, 145, 143 | 99, 95, 98, 97 | 1.37, 1.35, 1.35, 1.39 |
| the same with the looser cap | 148, 146, 135, 139 | 93, 93, 87, 90 | 1.44, 1.35, 1.42, 1.37 |

The first cluster's first job, at the defaults, took 118 s. Threads were sampled during its second pair of runs.

So recording cost a job without faults 6%, where 2% are allowed. Our first guesses were the smaller files and waits for HDFS, but tasks waited for only a tenth of their time.
The cause is the order of the units. A job that records takes its hot keys first. Their pairs are most of the load and little of the time, so a worker that got one tile more than the others was at its first cap within seconds, and then refused every bucket.

Such a worker now takes buckets up to the last cap of 1.7. In `StageClaimsTest`, that cuts the idle time from 10% to 3%, and raises the load ratio from 1.28 to 1.38. On the cluster, `join 1` takes 7% less time and the job 3% less, by the means.
The job was not compared with `resume=off` again. Giving each worker exactly its share of the tiles was not tried, since a worker gets only a few of them.
