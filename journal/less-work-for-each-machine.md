# Less work for each machine

An executor of the trial cluster reads its own node's blocks from their files, which takes an eighth off the scan. The ciphers, the checksums, the page cache and the compiler were measured too. No change to them would gain more than about 2% of a worker's time, and none was made.

## The problem

[On sixteen machines](where-the-time-goes-0.4.md), 0.4 was busy, but not with the join. A local block came through the data node over an encrypted socket. That was 29% of the samples of `route 1`, and the data node took another 11% of the machine.

## Local blocks

| way | why not, or why |
| --- | --- |
| HDFS's short circuit | It passes file descriptors over a Unix socket, which needs libhadoop. We ship only jars. |
| its legacy local reader | It asks the data node for each block's path, so it still waits for a frozen one. Its cache of paths is keyed by the port alone, which all nodes of a local cluster share. Its first failure, such as a block that has just been deleted, turns it off for the rest of the process. Each reading user must be named in the data node's settings. |
| **a `ReplicaAccessor`, HDFS's public hook for a reader of one's own** | Chosen. The worker tells its executors where its store is, so nodes in one or several namespaces cannot be confused. |

**Permissions.** The executor is a child of the node, and could always read those files. The block's place and token still come from the name node.

**Old and emptied disks.** A file is read only if its name has the generation that the name node gave, and the block's token lists this store's id. The hook is not told which data node HDFS has chosen, so without the token it would also read a copy that the name node does not count.

**Checksums** are verified as before, 64 kB at a time. The obvious `ChecksumException` would be wrong: HDFS reports the copy of the data node that it had chosen, which may be another, sound one.
So a failure is thrown as a refused token, after which HDFS asks the same node again. That read takes the socket, finds the damage if it is there, and reports it.

**What is lost.** A read of a hung disk no longer ends after 10 s. The task is then repeated elsewhere like any other that hangs, and its shuffle files were on that disk anyway.

## Questions for a cluster

One machine has no tunnels, and its page cache is warm. So eight workers of two cores ran `nightly`, to answer two questions. What do local blocks gain by themselves? And where does a worker's CPU go after that: to ciphers, checksums, the page cache or the compiler?
Sixteen then ran `nightly` 80 beside 0.4, for a new table beside the limit.

## Eight workers

`nightly` 30 with seed 80131 ran on 3d42b9cc's changes, with two copies. The machines are virtual, and their network runs through tunnels that use their cores. These are all the runs, in their order, each a whole cold process. All had 24,235,053,838 rows, and none was verified.
CPU is the mean of seven workers, from the kernel's counters. The limit was 26.1 s.

| | the job, seconds | `route 1` | CPU seconds: tasks | compiler | collector | shuffle's threads | data node | tunnels and sampler | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| local blocks, under a profiler | 108.1 | 20.9 | 76.5 | 22.9 | 5.3 | 9.8 | 17.6 | 35.4 | 15.2 |
| through the data node | 110.5 | 23.3 | 77.8 | 20.7 | 7.4 | 9.6 | 22.6 | 35.0 | 15.6 |
| **local blocks** | 109.3 | 20.3 | 76.1 | 21.5 | 7.2 | 9.7 | 17.3 | 35.6 | 15.6 |
| those, and `FreqInlineSize=100` | 108.2 | 21.8 | 77.3 | 16.0 | 7.0 | 9.7 | 16.5 | 35.5 | 15.2 |
| those, with 60, `C1MaxInlineSize=10` and `Tier3InvocationThreshold=600` | 114.7 | 22.6 | 86.3 | 14.9 | 7.8 | 11.5 | 17.7 | 37.9 | 17.0 |
| through the data node | 120.9 | 26.5 | 83.5 | 23.1 | 7.9 | 9.9 | 24.5 | 37.2 | 16.1 |

**Local blocks save 3 s of `route 1`, and 7 of a worker's 220 core-seconds,** by the adjacent pair of runs. The machines were slower in the last two runs, in every column, so the last row overstates it.
We had expected four times that. But the 29% were samples of a task's elapsed time, and probably many of them were the wait for the data node, whose CPU we then counted again.

### What did not pay

One worker's profile in the first run has these CPU seconds. It read 2.1 GB, shuffled 2.1 and wrote 1.8, and its data node stored twice that.

| | CPU seconds | so |
| --- | --- | --- |
| the cipher of the result's pipeline | 1.5 in the executor, 3.7 in the data node | We had guessed that HDFS's cipher streams and their 8 kB buffers were dear. But [our own frames](bug-new-blocks-are-not-signed.md) replace them, and are whole packets of 256 kB. Sending the hop to the node's own data node in clear would save about half, or 1% of the worker, and would need a second kind of login. |
| the shuffle's cipher | 2.0, of 12.5 in Spark's transport | The rest is sockets, reads of 8 kB from the files, and 1.5 s of deriving a key for each message. None of that has a setting, and fewer, larger messages would reduce it. |
| checksums | 0.3 in the executor | They use the processor's instruction. |
| writing through the page cache | 3.8 for the shuffle, 2.3 in the data node | That is 1.1 s a GB, and not the 3 that a lone writer of fresh pages had shown. HDFS drops written pages only with libhadoop, and neither it nor Spark can write directly. |
| the compiler | 22.9 | See below. |

**The compiler's time has no peak.** On one machine, an executor compiled 12,200 methods with the quick compiler in 4.9 CPU seconds, and 1,319 with the optimising one in 11.3. The dearest took 0.9 s, and only two others over 0.25.
These are an executor's CPU seconds in `nightly` 2 on two local workers, on a busy machine. Compare only within a group.

| | quick compiler | optimising | tasks | all |
| --- | --- | --- | --- | --- |
| as it is, twice | 5.1, 5.1 | 11.8, 11.8 | 27.6, 27.4 | 52.5, 51.8 |
| `Tier3DelayOn=100`, as the command line has | 4.8 | 13.1 | 28.2 | 53.5 |
| `LoopOptsCount=10`, `LoopUnrollLimit=20` | 5.0 | 11.0 | 28.4 | 51.7 |
| thresholds up to ten times as high | 3.2 | 9.4 | 29.9 | 52.5 |
| `FreqInlineSize=100` | 5.2 | 8.5 | 28.2 | 49.5 |
| | | | | |
| as it is | 4.6 | 11.5 | 25.6 | 48.4 |
| `FreqInlineSize=100` | 4.9 | 7.9 | 25.6 | 45.1 |
| `FreqInlineSize=60` | 4.7 | 6.7 | 24.8 | 42.9 |

Less inlining looked like a gain of a tenth there. On the cluster, 100 saved 5.5 core-seconds once and cost the tasks perhaps 1.5%, and 60 cost them more than it saved. So it would pay only up to some 300 core-seconds an executor, and lose in a batch, on large machines and in long jobs. We left it.
What removes the compiler's time is an executor that outlives its job, as in a [batch](../docs/batch.md).

### Under faults

A fault run of three workers, with seed 71, kept all its promises in four episodes: a calm one, a hung disk, an old disk and a loss of power. The slowest job, beside the hung disk, took 74 s, where calm ones took 17 and 20. No run emptied a disk.

## Sixteen workers

`nightly` 80 with seed 80131 ran on 16 workers of two cores and a coordinator of four, with two copies. 0.4.0 generated the tables and ran first. Then the nodes were restarted from the same folders on 0e577230, which also has other changes than local blocks.
These are all the runs, in their order. Each had 72,892,718,564 rows, and a twentieth of the keys of the second was verified. CPU is a worker's mean.
One worker was slow in every run: it was hardly idle, and had only 0.05 to 0.41 of the average load.

| | the job, seconds | over the limit | CPU seconds: tasks | compiler | shuffle's threads | data node | tunnels and sampler | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 146.1 | 4.7 | 95.1 | 21.3 | 15.2 | 26.5 | 45.0 | 22.7 | 49.5 |
| 0e577230, just after the restart | 157.0 | 5.1 | 98.5 | 23.0 | 15.7 | 25.4 | 45.2 | 25.1 | 63.4 |
| 0e577230 | 138.4 | 4.5 | 94.3 | 23.6 | 15.5 | 18.2 | 44.2 | 23.6 | 37.4 |
| that, with `earlyFetch=true` | 147.9 | 4.8 | 95.8 | 23.9 | 12.0 | 17.8 | 47.2 | 28.4 | 46.8 |

**So the job is not measurably faster, and still at 4.5 to 5.1 times the limit.** Only the data node's CPU has fallen, by 8 s. In the second run the data nodes were cold, where those of 0.4.0 had written the tables, and `join 1` waited 19% of its time for the shuffle; we do not know why.
With early fetching, `route 1` took 57 s in place of 28, and `join 1` 71 in place of 90. The processors were already busy, so it only moved the work.

`harness/full-size limit` printed this for the third run:

**The limit is 30.9 s.** Each of 16 machines shuffled 2.86 GB, and wrote 2.44 GB to 2 disks, by bare TCP and files. That took 30.9 s on the median machine, and 48.7 s on the last. Its 33.5 CPU seconds and the least computing, 20.0, take 26.8 s of a machine's cores.

**The job took 138.4 s, or 4.5 times the limit.** Its tails were 3.2% of that, and its load ratio 1.45. The largest part, 36%, went to waiting for a processor, chiefly in join 1.

| phase | from | half done | 90% | last | computing | sending | disk | waiting | processors: executor, others, stolen, idle | waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `start` | 0.0 | 7.5 | 7.5 | 7.5 |  |  |  |  |  |  |
| `profile` | 7.5 | 14.1 | 14.7 | 17.6 | 28% | 15% | 1% | 55% | 65%, 9%, 7%, 19% | no task 26%, processor 24%, input 15%, name node 4%, local disk 1% |
| `disks` | 17.7 | 17.8 | 17.9 | 18.0 | 2% | 0% | 0% | 98% | 76%, 0%, 18%, 9% | no task 96%, other 2% |
| `sizes` | 18.0 | 18.5 | 19.1 | 19.8 | 17% | 6% | 0% | 77% | 68%, 6%, 15%, 11% | no task 62%, processor 15%, input 6% |
| `route 1` | 19.8 | 45.6 | 46.9 | 47.6 | 65% | 4% | 0% | 31% | 83%, 8%, 4%, 4% | processor 17%, no task 14%, collector 4%, input 4% |
| `join 1` | 47.7 | 136.9 | 137.7 | 137.7 | 35% | 4% | 9% | 51% | 55%, 30%, 11%, 4% | processor 48%, result 9%, collector 5%, shuffle 4%, no task 2% |
| `commit` | 137.7 | 138.4 | 138.4 | 138.4 |  |  |  |  |  |  |

- `profile`: one worker finished 3.5 s after the median: a slower or busier machine, with 4.65 times as long waiting for a processor, for 0.00 times the bytes.
- `sizes`: one worker finished 1.2 s after the median: a slower or busier machine, with 4.29 times as long waiting for a processor, for 1.00 times the bytes.
- `route 1`: another worker finished 2.1 s after the median: a slower or busier machine, with 1.23 times as long waiting for a processor, for 0.90 times the bytes.

**What stands in the way.** Twice the limit is 124 core-seconds a worker. The tunnels, our sampler and the host take 68 of those, and the tasks alone 94, where their least is 20. So on these machines no coordination can reach it: the tasks must compute less, or make fewer bytes.
