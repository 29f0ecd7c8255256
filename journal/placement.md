# Placement: name the workers that may run each task

**The problem.** Spark gives a task to whoever is free. On 16 one-core machines and uniform data one worker took 2.17
times the average. The promise is 2, with slow and fast workers mixed.

**Options, on paper.**

| | why not |
| --- | --- |
| One fixed worker for each task | The slowest machine sets the time, and machines differ by a factor of two. |
| A dispatcher that submits one job a task | Milliseconds of driver time a task, with 8,000 tasks; and it is a scheduler. |
| A task on a full worker declines to run | A map task cannot decline: its output is registered whatever it is. |
| Bar a worker in Spark's scheduler once it is full | Needs reflection into private state. |
| **List several workers for each task** | Chosen. |

Spark lets a task name several executors, and under a long `spark.locality.wait.process` runs it on no other. So the cap
holds by construction: the tasks that name a worker add up to at most 1.25 times the average, whatever its speed. Within
that, Spark's ordinary first-come scheduling lets a fast worker take over the tail of a slow one. We write no scheduler.

- Each task has a home, heaviest first to the least loaded. Products and plain rows are evened out separately: a pair in
  a tile takes a hundredth of the time of a shuffled row, so evening out their sum would give some workers all the time.
- Only the late tasks get stand-ins, and products get none. Workers take waiting tasks in order, so a stand-in on an early
  or very quick task would be used at once, by chance, and equal workers would end up at the cap.
- Every stage and class keeps the cap by itself, so no estimate has to be right across stages.

**What it costs.** Spark would hold a dead worker's tasks for it. So a supervisor watches the set of executors, and when
one is lost cancels the job and submits its unfinished tasks, placed anew. Tasks running at that moment are lost with it.
A slow worker keeps most of its tasks; that took [backups](broken-links.md#backups-after-all).
Under plain SQL, with Spark's default wait of 3 s, the placement is only advice.

**Measured.** On 16 real one-core machines, whose speeds differ, the load ratio was 1.08-1.10 on `nightly` 1 and 1.21-1.28 on
`uniform` 2. The second is sometimes above the 1.25 that we want for equal workers.

**A trade-off that went both ways.** Spark packs a result's files into read tasks by bytes, so the tiny files of products all
land in a few of them: the longest read task took 1.3-1.9 times that of DuckDB's result. If each product's task takes a bucket
along, that falls to 0.8-1.0. But such a task is a product, and has no stand-ins; given them, simulated equal workers reached
1.29-1.37. So tasks are blended only where there is one worker.

**Not measured.** Executors connect to each other while they route, because a first fetch opens its connections one after
another. It has run on 400 workers, but never beside a run without it.

## One stand-in

The cap began as 1.6, with three stand-ins for each late task, and workers that differ twofold ended at a ratio of 1.34. We took
that for the price of speed. A model of two stages (4 and 8 tasks a worker, of sizes within 10%) said otherwise. It gives the load
ratio, and the time over that of a perfect split, on 16 workers, as means of 30 runs:

| cap, stand-ins | equal workers | speeds from 0.5 to 1 | one at a quarter |
| --- | --- | --- | --- |
| 1.6, three | 1.09, 1.13 | 1.26, 1.29 | 1.10, 3.13 |
| 1.6, one | 1.13, 1.17 | 1.29, 1.20 | 1.16, 1.92 |
| **1.25, one** | 1.13, 1.16 | 1.20, 1.31 | 1.14, 2.85 |
| none | 1.00, 1.02 | 1.00, 1.41 | 1.00, 3.81 |

Three stand-ins spend the cap on a third as many tasks, and a slow worker can shed only tasks that have one. So one stand-in under
1.25 is about as fast as what we had, and the worst of `LoadBoundTest`'s flat jobs fell from 1.76 to 1.32. The real trade-off is
the second row: it is the fastest, but misses the aim of 1.25. The old rule is in `83cc573`. The model is no measurement of machines.

## When most workers are replaced

A fault run paused every machine. Four of five executors were replaced, the fifth took 4.08 times the average, and the job
reported 1.00. Three mistakes of ours lined up:

| | the mistake | now |
| --- | --- | --- |
| 1 | Tasks were placed on whoever was left, however few. | Below a majority, no task is placed until the patience has run out. |
| 2 | Only a loss placed them anew, so the replacements sat idle. We had reasoned that a newcomer must not cost the others their running tasks. | Growth by a quarter places them anew too. A worker that keeps crashing does so once a stage. |
| 3 | The average was over executors that were up throughout: the survivor alone. With none, the ratio was 1 by decree. | A replacement on the same host is the same worker, and without a steady majority the average is over all. |

The third met the promise's definition to the letter, and so taught us the most: a measure must not be kindest when things are worst.
