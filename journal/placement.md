# Task placement in 0.1: pinning tasks to workers to bound the load

**Decision.** In 0.1, each task named the one or two workers that might run it, and a locality wait of 24 hours made Spark obey.
No worker was named by more than 1.25 times the average load, so the bound held whatever the workers' speeds.

**Since 0.1.** [A load cap on Spark's own scheduler](load-cap.md) has replaced the long wait, the fallback workers and the stage
supervisor. Tasks still get their preferred worker much as described here, but [by bytes as well as rows](load-bound.md).

## The problem

Spark gives a task to whichever executor is free. On 16 one-core machines and uniform data, one worker took 2.17 times the average
load. We promise a *load ratio* (the busiest worker's load over the average) of at most 2, also with slow and fast workers mixed.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| One fixed worker for each task | The slowest machine sets the time, and machines differ by a factor of two. |
| A dispatcher that submits one job for each task | It costs milliseconds of driver time a task, with 8,000 tasks; and it is a scheduler. |
| A task on a full worker declines to run | We believed that a map task cannot decline, since its output is registered whatever it is. [That was wrong](load-cap.md). |
| Bar a worker in Spark's scheduler once it is full | It needs reflection into private state. |
| **List several workers for each task** | Chosen. |

Spark lets a task name several executors, and under a long `spark.locality.wait.process` runs it on no other. So the cap held by
construction: the tasks that named a worker added up to at most 1.25 times the average, whatever its speed. Within that, Spark's
ordinary first-come scheduling let a fast worker take over the last tasks of a slow one. We expected to write no scheduler.

- Each task has a preferred worker: the heaviest task goes first, to the least loaded worker. Products and plain rows are balanced
  separately. A pair in a tile takes a hundredth of the time of a shuffled row, so balancing their sum would give some workers all
  the slow work.
- Only the tasks that run last got a *fallback worker* as well, and products got none. Workers take waiting tasks in order, so the
  fallback of an early or very quick task would have been used at once, by chance, and equal workers would have ended up at the
  cap.
- Every stage, and each of the two kinds of work, kept the cap by itself, so no estimate had to be right across stages.

## What it cost

Spark would have kept a dead worker's tasks waiting for it. So a stage supervisor watched the set of executors. When one was lost,
it cancelled the job and submitted the unfinished tasks again, with a new placement. The tasks that were running at that moment
were lost too. A slow worker kept most of its tasks, and so we added [speculative attempts of our
own](broken-links.md#speculative-attempts-of-our-own). Under plain SQL, with Spark's default wait of 3 s, the placement was only
advice.

**Measured.** On 16 real one-core machines of differing speeds, the load ratio was 1.08-1.10 on the
[`nightly`](../workloads/README.md) workload at scale 1, and 1.21-1.28 on `uniform` at scale 2. The second is sometimes above the
1.25 that we want for equal workers.

**Not measured.** Executors connect to each other during the map stage, because a first fetch opens its connections one after
another. That had run on 400 workers, but never beside a run without it. [Measured
since](resilience-plugin.md#what-each-mechanism-is-worth) on 80 workers, it gained nothing and is gone.

## Merging cold keys into the tasks of products

Spark groups a result's files into read tasks by bytes, so the tiny files of products all land in a few read tasks. The longest of
those took 1.3-1.9 times as long as for DuckDB's result. If each product's task also joins a bucket of cold keys, that falls to
0.8-1.0. But such a task counts as a product, and had no fallback workers; with them, simulated equal workers reached a load ratio
of 1.29-1.37. So tasks are merged in this way only where there is one worker.

## One fallback worker, not three

The cap began as 1.6, with three fallback workers for each late task. Workers that differ twofold in speed then ended at a load
ratio of 1.34, which we took for the price of speed. A model showed that it was not. It has two stages (4 and 8 tasks a worker, of
sizes within 10%) on 16 workers. Each cell has the load ratio, and the time over that of a perfect split, as means of 30 runs:

| cap, fallback workers | equal workers | speeds from 0.5 to 1 | one worker at a quarter of the speed |
| --- | --- | --- | --- |
| 1.6, three | 1.09, 1.13 | 1.26, 1.29 | 1.10, 3.13 |
| 1.6, one | 1.13, 1.17 | 1.29, 1.20 | 1.16, 1.92 |
| **1.25, one** | 1.13, 1.16 | 1.20, 1.31 | 1.14, 2.85 |
| none | 1.00, 1.02 | 1.00, 1.41 | 1.00, 3.81 |

With three fallbacks a task, the room under the cap covers a third as many tasks, and a slow worker can shed only tasks that have
a fallback. So one fallback under a cap of 1.25 is about as fast as what we had. In the randomised test of the load bound, the
worst job without `--packed` fell from 1.76 to 1.32. The real trade-off is the second row: it is the fastest, but misses the aim
of 1.25. The old rule is in `83cc573`. The model is not a measurement of machines.

## When most workers are replaced

A fault run paused every machine. Four of five executors were replaced, the fifth took 4.08 times the average load, and the job
reported a load ratio of 1.00. Three mistakes of ours combined:

| | the mistake | the fix |
| --- | --- | --- |
| 1 | Tasks were placed on whichever workers were left, however few. | Below a majority, no task was placed until a timeout had passed. |
| 2 | Tasks were placed again only when a worker was lost, so the replacements sat idle. We had reasoned that a new worker must not cost the others their running tasks. | Growth by a quarter also placed them again. A worker that kept crashing could cause that only once a stage. |
| 3 | The average was over the executors that were up throughout, which was the survivor alone. If there were none, the ratio was defined as 1. | A replacement on the same host counts as the same worker. If no majority was up throughout, the average is over all workers. |

The third followed the promise's definition to the letter, and so taught us the most: a metric must not look best when things are
worst.
