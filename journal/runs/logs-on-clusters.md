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
