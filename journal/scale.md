# Scaling from 16 workers to 400: small shuffle blocks, and constant faults

**Decision.** The planner counts shuffle blocks as a cost, since each takes about a millisecond whatever its size. So large
clusters get fewer map tasks, fewer partitions and fewer keys that are wrongly hot. Timeouts grow with the cluster, and the driver
reads all footers itself.

**Since 0.1.** The failure detector is [an optional plugin](resilience-plugin.md), and the loss of a worker [no longer cancels the
others' tasks](load-cap.md).

Each worker had 5 million rows a side of the [`nightly`](../workloads/README.md) workload, so perfect scaling would be the same
time at every size. All figures are single runs on one-core virtual machines, read from Spark's event log. [The
benchmarks](runs/benchmarks-0.1.md#on-400-machines) have later ones.

## 100 workers: a shuffle block costs a millisecond, whatever it holds

16 workers took about 65 s, and 100 took 202 s. Most workers had finished the join stage after 84 s, but it lasted 163 s, because
one task fetched 76,057 blocks that held 26 MB in all. Three mistakes combined in that task.

| mistake | fix |
| --- | --- |
| We added the rows that the sample may have missed to both sides of a key. That allowance grows with the number of map tasks, and its product alone made 581 keys hot, some of two rows. We had assumed that calling a key hot costs little, but it costs a block from every map task. | Add the allowance to one side at a time. That left 73 hot keys. |
| Light tiles were merged into one task by their rows and pairs alone. | A merged task also has at most 1,024 blocks. And placement counts a light task as a quarter of an average one, so that no worker gets them all. |
| Buckets (shuffle partitions of cold keys) of 24 MB, and two map tasks for each core and side, made about 10,000 blocks of 35 KB for each worker. | Above 64 cores, one map task for each core and side. Above 1,000 buckets, only as many as memory and balance need. |

Together, and with [the JIT compiler's new directives](compiler.md), they gave 124 s; we did not time them apart. We rejected a
shuffle in two levels, and a fetch service of our own, without building them. Either would bring a bucket's blocks down to one for
each worker, and it is now two.

## 400 workers: something is always broken

Under load, a few machines at a time lost their links to some of the others, for seconds or for minutes. [Our failure
detector](surviving-faults.md) found them: in the first run it excluded eight, as many as the network itself reported. But three
things had not been built for so many faults.

| what we saw | fix |
| --- | --- |
| Above 256 files, a plain Spark job read the Parquet footers. It ran on two workers with broken links, and took 95 s. Even when all went well, it took 3 s a table. | The driver reads them, on 64 threads: under 1.2 s for 1,600 files. |
| One bad machine makes every other machine the end of a broken link. So all were suspects, and all probed all, every second. An idle worker had 11,000 sockets. | Only the 8 with the most broken links are suspects. |
| Workers were excluded for as little as one or two seconds, and each time all 400 running tasks were cancelled: 2,400 in one run. | The delay before an exclusion grows by a second for every 32 workers. The next run cancelled 390 tasks, for one real fault. |

The last two fixes took the map stage from 63 s to 28 s. But the whole job went only from 189 s to 183 s, because its one real
fault came in the join stage.

## With a tenth of the workers away, some input is unreachable

With three replicas placed at random, and 40 of 400 machines away, each of 1,600 HDFS blocks is unreachable with a chance of 0.1%.
So some block is unreachable with a chance of 80%. The first fault run met one, waited for its timeout of 60 s, and failed just as
the machines were starting again. A job now waits one more timeout for its input for every 100 workers. The same faults then gave
a verified result.

Had those machines been lost for good, so would the input. Placing replicas within small fixed groups would make that far rarer.
It is HDFS's choice, and we have not tried it.

## What gained nothing, on 16 workers

| | seconds | against 60.3 and 60.7 |
| --- | --- | --- |
| two tasks at once on each core | 61.0 | The fast machines had been idle for 45% of the job, and were now for 30%. The job ended no sooner. |
| that, and no optimising compiler | 67.7 | The map stage was 2 s faster, and the join stage 12 s slower. |

The data nodes had just been restarted for both runs, which may have hidden a small gain.

## What came next

- We guessed that the largest remaining cost was the cancelling of running tasks. It was [broken links and one slow
  machine](broken-links.md).
- An unreachable HDFS block still made the job start over, and a run with a tenth of the workers away took 491 s. So we let a
  stage keep its finished tasks when it is submitted again, and such a run then took 170 s. We did not check whether that run met
  an unreachable block.
- [Many hot keys](many-hot-keys.md) and [`verify`](verify-on-workers.md) at this scale have entries of their own.
- Executors connect to each other during the map stage. By 0.1, we had not measured whether that helps. [Measured
  since](resilience-plugin.md#what-each-mechanism-is-worth) on 80 workers, it gained nothing, and is gone.
