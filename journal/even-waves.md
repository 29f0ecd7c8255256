# Even waves in the last stage of a write

**Decision.** If the last stage of evenjoin's write reads one shuffle of Spark's, its partitions are coalesced into equal tasks whose number is a multiple of the cores.
The setting is `spark.evenjoin.evenWaves`.

## The problem

After a sort, a window or an aggregate, the stage that writes is the longest of a statement. On four cores it always had five tasks. That of `multi_touch` took 4.75 s for 14.0 CPU seconds, so a quarter of the cores' time was idle.

Adaptive execution aims at a core's share of the bytes, or at the advisory size if that is less, and ends a task before it would exceed that. So its tasks are a little too small, and a few are left for another wave.

## Options

| option | verdict |
| --- | --- |
| Do not coalesce | Not built. Each task writes a file, so there would be as many files as shuffle partitions. |
| Do it in every stage of every query | Not built. A stage with two shuffles must cut both alike, and other uses of a shuffle may rely on its tasks. So a `MERGE` into Iceberg still ends with five tasks on four cores. |
| **Equal shares in the last stage, if a simulation by bytes shows a gain of 5%** | Chosen. |

## What it gains

Spark 4.1 on four cores of a busy machine, with 3 million clicks. The setting alternated in one JVM, after a first run. These are the seconds of the last stage, with its CPU seconds in brackets.

| | off | on |
| --- | --- | --- |
| `multi_touch`: 5 tasks, or 8 | 5.6 (15.8), 4.1 (12.5), 5.2 (15.1) | 3.5 (12.5), 3.4 (12.1), 4.2 (15.0) |
| `then_dedup`: 5 tasks, or 4 | 1.14 (3.7), 1.25 (4.5), 1.33 (4.6) | 1.32 (4.2), 1.20 (4.3), 1.14 (4.0) |

At equal CPU time the first takes a sixth less, and the second gains nothing. `then_order_by` kept Spark's five tasks in these runs. More cores were not timed.

On three executors, one was killed in the last stage of each of these three statements. The rows equalled Spark's, and the sorted files were in order.

## A wrong guess

We assumed that no value may rely on how partitions are coalesced, since that follows from compressed sizes. An independent check showed otherwise. A seeded sample or a generated id above a window had Spark's values without the setting,
and others with it, so a write disagreed with the same DataFrame's other uses. The rule now has a list of the operators that it allows, whose expressions must be deterministic. The setting was off by default at that time.
