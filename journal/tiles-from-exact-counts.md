# Tiles are planned from exact counts, after the map stage

**Decision.** Map tasks write each row of a hot key once, and count what they write. Only then does the driver lay out the key's
grid of tiles, from those exact counts, and several tiles fetch the same shuffle block. The sample decides only which keys get
shuffle partitions of their own.

**Since 0.1.** A tile or bucket whose output or bytes prove too large [also takes a further stage or round](load-bound.md).

## The problem

In the [tree join](https://arxiv.org/abs/2209.08475), the published algorithm that we started from, a map task copies a hot row
once for each chunk of the other side. So the whole grid is fixed from a sketch, before any row is read. But a sketch is worst
exactly where the grid needs it most. In our main workload the key `crawler` has 600,000 clicks and 20 impressions, and no sketch
of 6 million impressions can tell 20 from 0 or from 200. That is a factor of ten in the key's output.

## Options

Only the last was built.

1. *Copy in the map task, as the paper does.* The shuffle's disks take every copy, and a wrong estimate gives a wrong grid.
2. *Count exactly in a second pass over the keys.* That is a third scan of the keys in every job.
3. **Write each row once, and let several tiles fetch the same block.** Spark's shuffle allows it: a task may read any range of
   map tasks of any partition. When the map tasks end, and before a byte has crossed the network, the driver knows the exact size
   of every shuffle block (what one map task wrote for one partition).

## What follows from it

- The sample decides only which keys get shuffle partitions of their own, and over how many sub-partitions a map task spreads
  each. Chunks are groups of blocks, chosen afterwards. So the grid, the join strategy and the placement all rest on exact counts.
- A broadcast join needs no code of its own. To leave the hot side where it was read, each worker's blocks form one chunk, whose
  tile is placed on that worker. The partners are fetched like any chunk, so they can spill, and never pass through the driver.
- That also avoids a circular dependency of the textbook broadcast: with keys hot on the left *and* keys hot on the right, each
  table's scan would first need the other's partners.
- Null keys are handled in the same way, with no partners.
- A further round is needed in only two cases: one map task held so much of a key that even its sub-partitions are too coarse, or
  a bucket (a shuffle partition of cold keys) finds a key that the sample missed. Repartitioning a key reads and writes on the
  disk of the worker that has its blocks.

## What it costs

Rows that stay on their worker are still written to the local shuffle file and read back, and count twice in that worker's load. A
true broadcast join would stream them from the scan. In the [`nightly`](../workloads/README.md) workload that is 7% of the rows.

A Spark task cannot both return a result and write a shuffle. That has two consequences.

- A bucket's task cannot write its result rows and forward a heavy key in one go. It reports the key instead, and the next round's
  map task reads that bucket again, from [a copy on the same worker](many-hot-keys.md).
- When the operator feeds other Spark operators, it must be a lazy RDD. Its plan must then be final before its first row,
  so [only a dry run may defer rows for it](bug-r10-no-budgets-under-sparks-operators.md).
