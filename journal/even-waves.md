# Even waves in the last stage of a write

**Decision.** If the last stage of evenjoin's write reads one shuffle of Spark's, its partitions are coalesced into equal tasks whose number is a multiple of the cores.
The setting is `spark.evenjoin.evenWaves`.

## The problem

After a sort, a window or an aggregate, the stage that writes is the longest of a statement. On four cores it always had five tasks. That of `multi_touch` took 4.75 s for 14.0 CPU seconds, so a quarter of the cores' time was idle.

Adaptive execution aims at a core's share of the bytes, or at the advisory size if that is less, and ends a task before it would exceed that. So its tasks are a little too small, and a few are left for another wave.
