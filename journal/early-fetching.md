# Fetching buckets early

**Decision.** Each executor can pull its buckets from the mappers while they still run, and join them from its own disk. On 128 workers that took 7% off the job, and on 16 it gained nothing.
So it stays behind the internal switch `spark.internal.evenjoin.earlyFetch`, until a run at full size shows where the planner should choose it. Pushing has not been built.

## The question for a cluster

In [the full-size job of 0.4](where-the-time-goes-0.4.md), the network idled during `route 1`, and in `join 1` the cores waited for blocks of 41 kB from all 400 machines. One machine has no such waits, so it cannot say whether moving the blocks earlier, in larger transfers, is worth a second copy on disk.
We asked 128 workers, whose blocks have 58 kB.

## The design

`spark/shuffle/early` has the diagram. Only the first of these options was built; the others are judged from Spark's interfaces.

| option | for | against |
| --- | --- | --- |
| **Pull a range of blocks from each finished mapper** | It uses Spark's port and login. The receiver sets the pace, and stores the bytes still encrypted and compressed. Only attempts that have succeeded are copied. | The file is read back once. The blocks' exact lengths must pass through the driver, at four bytes each. |
| Push with `uploadBlock` | It sends from memory. | Each transfer becomes a block that is reported to the driver, which makes millions of calls at full size. |
| Push to a server of our own in each executor | It sends from memory, and before the mapper has ended. | It needs another port, flow control, and a second encryption for the disk. |

- Buckets are dealt out to their homes in turn, since a wave fills only a range of them. A mapper's file is permuted so that a home's blocks are adjacent.
- The log of finished mappers is the driver's, and a home asks for it four times a second. A home makes one transfer at a time for each server, so a silent one holds one thread of eight.
- A copied block is used whole or not at all. What is missing or damaged is fetched as before, and the bucket's counts and checksum cover both sources.
- The copies are deleted as they are read, and all at once if the disk runs short. Under `localDiskBytes` there are none.

## The runs

These are all the runs, each a whole cold `join` of `nightly`, with five units of scale a worker. The machines are virtual, with two cores and two copies in HDFS. Their network runs through tunnels that use their cores, and their processors differ.

| workers | early | seconds | `route 1` | `join 1` | `join 1` waited for the shuffle | remote blocks in `join 1` |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | no | 157, 138 | 31, 28 | 106, 90 | 19%, 4% | |
| 16 | yes | 148 | 57 | 71 | 1% | |
| 128 | no | 208.6, 201.5 | 39, 39 | 142, 136 | 23%, 22% | 6.3 million |
| 128 | yes | 187.2, 194.6 | 74, 73 | 86, 91 | 6%, 9% | 0.9 and 1.1 million |

The runs on 128 were of `6eab96d1` with seed 90217, in the order no, yes, yes, no. All had 844,251,862,564 rows. A 200th of the keys of the first early run was verified, and the others were not.

**We had expected the transfers to hide behind the routing. They did not,** because sending costs these machines processor time, and routing already kept them busy. About 35 s moved into `route 1`, and 50 s left `join 1`.
The 400 machines of 0.4 were idle for 37 to 39% of `join 1`, and these for about 10%. So the gain may be larger there, but that has not been measured.

## Where the time goes on 128 workers

**The limit is 60.7 s.** Each of 128 machines shuffled 3.00 GB, and wrote 2.52 GB to 2 disks, by bare TCP and files. That took 60.7 s on the median machine, and 121.9 s on the last. Its 43.5 CPU seconds and the least computing, 20.0, take 31.8 s of a machine's cores.

### At the defaults, the slower run

**The job took 208.6 s, or 3.4 times the limit.** Its tails were 5.1% of that, and its load ratio 1.5. The largest part, 29%, went to waiting for a processor, chiefly in join 1.

| phase | from | half done | 90% | last | computing | sending | disk | waiting | processors: executor, others, stolen, idle | waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `start` | 0.0 | 15.8 | 15.8 | 15.8 |  |  |  |  |  |  |
| `profile` | 15.8 | 19.8 | 20.8 | 21.5 | 22% | 12% | 0% | 66% | 66%, 13%, 5%, 17% | no task 47%, processor 18%, input 12% |
| `disks` | 21.8 | 22.0 | 22.0 | 22.2 | 2% | 0% | 0% | 98% | 73%, 4%, 13%, 11% | no task 97%, other 2% |
| `sizes` | 22.3 | 22.8 | 23.2 | 23.3 | 3% | 0% | 0% | 97% | 70%, 4%, 8%, 18% | no task 96%, processor 1% |
| `route 1` | 23.4 | 51.5 | 55.6 | 62.5 | 57% | 5% | 0% | 38% | 76%, 11%, 6%, 6% | no task 20%, processor 18%, input 5%, collector 4% |
| `join 1` | 63.2 | 200.9 | 202.8 | 205.6 | 27% | 23% | 6% | 43% | 47%, 28%, 13%, 11% | processor 39%, shuffle 23%, result 6%, collector 5%, no task 3% |
| `route 2` | 205.8 | 206.3 | 206.5 | 206.5 | 0% | 1% | 0% | 99% | 55%, 5%, 11%, 29% | no task 99% |
| `join 2` | 206.6 | 207.0 | 207.1 | 207.1 | 0% | 0% | 0% | 99% | 33%, 13%, 17%, 37% | no task 99% |
| `commit` | 207.1 | 208.6 | 208.6 | 208.6 |  |  |  |  |  |  |

- `profile`: twelve machines finished 1.3 s after the median: a late or a long last task, beside which the other cores had no work.
- `sizes`: two machines finished 0.4 s after the median: a late or a long last task, beside which the other cores had no work.
- `route 1`: twelve machines finished 6.9 s after the median: a late or a long last task, beside which the other cores had no work.
- `route 2`: one machine finished 0.3 s after the median: a late or a long last task, beside which the other cores had no work.

### With early fetching, the slower run

**The job took 194.6 s, or 3.2 times the limit.** Its tails were 5.5% of that, and its load ratio 1.42. The largest part, 34%, went to waiting for a processor, chiefly in route 1.

| phase | from | half done | 90% | last | computing | sending | disk | waiting | processors: executor, others, stolen, idle | waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `start` | 0.0 | 16.2 | 16.2 | 16.2 |  |  |  |  |  |  |
| `profile` | 16.2 | 20.8 | 22.0 | 23.5 | 21% | 9% | 1% | 69% | 65%, 9%, 11%, 15% | no task 49%, processor 18%, input 9%, name node 1% |
| `disks` | 23.8 | 24.0 | 24.1 | 24.3 | 2% | 0% | 0% | 98% | 66%, 0%, 22%, 12% | no task 96%, other 2% |
| `sizes` | 24.4 | 24.8 | 25.3 | 26.2 | 3% | 0% | 0% | 97% | 61%, 2%, 20%, 18% | no task 96%, processor 1% |
| `route 1` | 26.3 | 87.2 | 92.5 | 99.6 | 32% | 4% | 0% | 64% | 59%, 24%, 14%, 3% | processor 50%, no task 13%, input 4%, collector 3% |
| `join 1` | 100.2 | 188.0 | 190.7 | 191.6 | 37% | 9% | 6% | 48% | 53%, 27%, 10%, 10% | processor 36%, no task 11%, shuffle 9%, result 6%, collector 3% |
| `route 2` | 191.8 | 192.2 | 192.3 | 192.6 | 1% | 2% | 0% | 98% | 57%, 4%, 8%, 31% | no task 97%, shuffle 2% |
| `join 2` | 192.6 | 193.0 | 193.1 | 193.1 | 1% | 0% | 0% | 99% | 36%, 14%, 12%, 38% | no task 98% |
| `commit` | 193.1 | 194.6 | 194.6 | 194.6 |  |  |  |  |  |  |

- `profile`: twelve machines finished 1.5 s after the median: a late or a long last task, beside which the other cores had no work.
- `sizes`: two machines finished 1.0 s after the median: a late or a long last task, beside which the other cores had no work.
- `route 1`: twelve machines finished 8.1 s after the median: a slower or busier machine, with 1.18 times as long waiting for a processor, for 0.81 times the bytes.
- `join 1`: twelve machines finished 3.2 s after the median: a slower or busier machine, with 1.11 times as long waiting for a processor, for 0.89 times the bytes.
- `route 2`: one machine finished 0.4 s after the median: a late or a long last task, beside which the other cores had no work.

## What stands in the way

With early fetching, the processors are idle for 3% of `route 1` and 7 to 10% of `join 1`. Twice the limit is 121 s, and the two phases alone take 160. So less waiting cannot reach it, and each machine must do less.

- The tasks take 98 CPU seconds a machine, where the least is 20. The data node, the tunnels and the host take another 38% of the processors.
- A warm profile of `nightly` 3 on 0.4 has no peak in our code. Of 55 CPU seconds, routing and partitioning take 15.5, encoding 9.1, decompressing 7.4, compressing 5.4 and joining 4.2. No method of ours has over 1.1.
- Routing began only after 21 to 26 s, of which 14 to 17 passed before the profile. We did not find why that was longer than on 96 workers.
- In `join 1`, 11 to 14% of the bytes still came from other machines: those of hot keys, and of buckets that were claimed away from their homes. The latter are not fetched ahead.
- `join 1` had 6,600 to 14,900 task attempts on 256 cores. We did not look at why.

## Faults, and a test that was wrong

[An independent check](runs/check-faults.md) killed and paused senders and receivers, which cost only time. It found that the copies ignored a quota of local disk.

Our first test compared the bytes that a tiny join read locally, with the switch and without. That depends on which executor claims a bucket first, and failed once in five runs. `CopiedFramesTest` now fills and reads a copy on one thread.
