# Logs on separate machines

## The questions

One machine has no network between its cores and no copies of its result, so it cannot answer these:

1. On twelve machines of four cores, how much faster than tuned Spark are the logs with keys first, and where does the time go?
2. Does a core do its part of the look-back? That is 27 million rows and about 4 GB, in 4 GiB of memory, on 16 machines, within 15 minutes. What does the loss of a tenth of them cost?
3. Is the falling rate of large clusters ours or the network's? The same rows for each core run on 16 and on about 128 machines, beside `ClusterFloor`.

## Twelve machines of four cores

This is `47393c63`, with seed 80131. The machines are virtual, with 16 GiB, three copies in HDFS and encryption on. Their network uses their cores, and their processors differ. The driver had a thirteenth machine.
Spark 4.3 ran on the same daemons without the extension, with most of the harness's tuning, though not its settings for skew. Each time is a whole cold process, and every run is shown.

| | input, GB | evenjoin | Spark | speed | shuffled GB: ours; Spark's | load ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `enrichment` 18 | 13.6 | 46.1, 46.9, 43.1, 41.1 | 75.7 | 1.7x | 5.9; 31.8 | 1.21 to 1.33 |
| `conversions` 20 | 13.6 | 27.7, 25.8 | 75.0 | 2.8x | 0.17; 39.1 | 1.25 to 1.26 |

A twentieth of the keys of one result of `enrichment` was verified, and a tenth of one of `conversions`. All runs of a workload had the same number of rows. Spark's results were not checked.

**The goal of 3.5x is the floor.** `ClusterFloor`, with the bytes of `enrichment` and the same encryption, took 21.1 s, which is 3.6 times as fast as Spark. So we take twice the floor, and only fewer bytes can bring the goal near.
The second and third job of a batch took 26 and 24 s.

| seconds of `enrichment` | before the first task | `profile` | `keys`, `filter` | `route 1` | `join 1` |
| --- | --- | --- | --- | --- | --- |
| cold | 4.4 | 8.5 | 2.8 | 9.7 | 13.1 |
| third of a batch | | 3.7 | 1.5 | 7.4 | 10.7 |
| the floor, cold | 4.1 | | | 7.1 | 8.3 |

We sampled the threads of three workers during one cold run. Of about 160 core-seconds on each, the tasks took 22 to 28, the JIT compiler 13 to 20, the collector 6 to 8, and the network's tunnels about 13.
The cores were idle for about a third of the job, above all at the ends of `profile` and `route 1`. The profile read 3.4 GB of the 13.6.
The collector's long pauses, of up to half a second, were nearly all kernel time. We take that for the first touch of the old generation's pages, but did not prove it.

Larger buffers for HDFS's cipher and streams (`hadoop.security.crypto.buffer.size=65536`, `io.file.buffer.size=131072`, on the clients alone) gave 42.6 s in one run, which is no gain.

## A core's part of the look-back

`look-back` 90 has 431 million rows in 63.3 GB, which is 27 million rows and 4.0 GB for each of 16 machines of one core and 4 GiB. HDFS had two copies. The result has 695,763,712 rows in 67.8 GB.
The build is "Record the logs on twelve machines, and satisfy a static check", with `spark.evenjoin.resume=auto`. Each row is one run, and a different fiftieth of each result's keys was verified.

| | seconds | load ratio |
| --- | --- | --- |
| no fault | **526** | 1.30 |
| the driver killed after 480 s, at 91%; the same command again | 499 more, and **nothing was resumed** | 1.31 |
| 15 machines, of which two lost power for a minute, 435 s into the job | 653 | 1.34 |

So a core does its part within 15 minutes, and misses the aim of 5. A third copy would cost more. The sixteenth machine was lost, unplanned, while the second result was being verified, so the last row has no run without faults on as many machines.
It took 1.24 times as long as the first row.

Of the 526 s, the start took 13, `profile` 85, the keys 8, `route 1` 281 and `join 1` 134. The mappers wrote 52.8 GB of padded rows, and shuffled 19.1 GB.
The tasks' own threads used only 2,340 of the 8,400 core-seconds. The profile read 7.7 GB, and its longest task took 40 s.

**Why nothing was resumed.** The job had recorded nothing. We repeated that on one machine: a join records its work without a condition, or with one that only compares columns, but not with `+ INTERVAL 30 DAY`.
By reading, an operand that can fail is wrapped in `NullOnError`, whose accumulator the digest of the statement does not know. So the join counts as one that cannot be repeated. The tests had not noticed, since such a job starts over and is exact.

## The falling rate is the network's

`nightly` 2.5 for each machine, which is 65 million rows and 1.4 GB, ran on machines of one core with two copies, on the same build. Each figure is one cold run, and the results were not verified.
The floor shuffled 1.46 GB and wrote 1.39 GB for each machine, which is within 5% of the join's bytes.

| seconds | 16 machines | 128 machines | the rate that a core keeps |
| --- | --- | --- | --- |
| evenjoin | 251.3 | 351.9 | 71% |
| `ClusterFloor` | 142.0 | 219.1 | 65% |
| evenjoin's `profile`; `route 1`; `join 1` | 42; 44; 140 | 45; 44; 227 | |
| the floor's scan; its fetch and write | 35; 94 | 37; 166 | |

So a core keeps 110% of the share that the floor keeps, where 90% was the goal. Only the stage that fetches slows down, and it does so in the floor too. The load ratios were 1.35 and 1.27.

The full-size job has 1.13 TB. At the rate of the 128 machines it would take about 280,000 core-seconds, and the floor alone 175,000. That is an extrapolation for machines of one core, which also carries the network and the data node.
It says that such machines cannot meet the goal of 120,000. `profile` is the largest cost that the floor lacks: it read 6% of the input, and took as long as `route 1`.
