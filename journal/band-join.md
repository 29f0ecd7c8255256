# Band joins: time windows and other inequalities inside a hot key

**Decision.** Up to two inequalities between the sides form a *band*. Inside a task, one side of each key is sorted, so only pairs
in range are tested. Across tasks, a hot key is range-partitioned, with boundaries taken from the profile's sample. Where that misjudges
a key, a second round takes them from what the first map stage saw.

**Since 0.1.** A tile or bucket that would emit more than was foreseen [hands the work back](load-bound.md).

[Differences and disjunctions](window-spellings.md) are bands too, and so are [as-of joins](as-of-join.md).

## The problem

The [`attribution`](../workloads/README.md) workload at scale 5 joins under a time window, and has a key with 3 million clicks and
900,000 impressions. That is 2.7e12 pairs to test, of which 60 million pass. At 15 ns a test, it takes 20 minutes on 32 cores, and
it grows with the square of the scale.

## What counts as a band

The first idea was one column between two expressions of the other side. That misses `a.t + 1 > b.t AND a.t < b.t + 5`, and
overlapping intervals. So a band is one or two *bounds*, each of the form "this side's expression is at most that side's". Spark's
own code computes the expressions as columns, so months, time zones and windows of varying length need nothing from us.

A bound keeps its strictness. If that were left to a filter, `<` over a burst of equal timestamps would enumerate a whole product
only to reject it. Floats are mapped to longs of the same order. An inequality of strings stays an ordinary condition.

## Inside a task

One side of the key is sorted by the first bound, and a running maximum of the second bound gives the window's other end. That is
exact for windows of equal length, and a superset otherwise. So the side that is sorted is the one whose rows are points, not
intervals.

## Across tasks: where the range boundaries come from

1. *From the key sample.* The sampling stage would have to read the band's columns too, in every job. A key that it missed would
   need a second mechanism anyway.
2. *Fixed bins as wide as the window.* That needs constant offsets, and does nothing for bursts.
3. **From the first map stage.** Chosen for 0.1, and now the fallback. Each shuffle block of a hot key reports its minimum, its maximum and a small sample. If
   the blocks' ranges are already apart, as with files sorted by time, they are tiled at once. Otherwise the key is
   range-partitioned in round 2, on the disks of the workers that have its blocks. On `attribution` at scale 3 with 8 threads,
   that round took 0.1-0.2 s of a 12-23 s job.

### Boundaries from the profile, after all

A day's window over a month (`day-window`) showed what the first option is good for. Counts say nothing of the pairs under a band, so no key was
hot by its pairs. The buckets found 40 such keys, deferred them, and were fetched and routed again; three quarters of the result came from round 2.

So the profile now also reads the band's columns, and about 130,000 rows of each side reach the driver. `BandPlanner` estimates from them which part of
a key's pairs passes, by the key's own rows if the sample has 32 on each side, and otherwise by all keys' rows. `day-window` and `attribution` now take one round.

- **Our first plan gave every hot key eight ranges for each tile,** as round 2 does. But in round 1 every mapper writes a block for every range. The
  giant key of `day-window` 1 has 78,000 rows and 82 tiles' worth of pairs, so by our arithmetic it would have had 80,000 blocks of one row each. Now a key gets only
  as many ranges as leave 64 rows in a block, and the tiles divide a range further by mapper.
- **One sample of all keys,** and not one for each key, keeps the profile's size fixed. A key that is too rare for a sample of its own and unlike the others
  still takes a second round.
- **The new tiles showed a fault in the writer.** Under `r.t <= l.t` a tile lists the same 500 to 1,000 rows again and again. The writer judges compression by
  windows of 1,024 rows, saw no repeats unless the tile happened to have a round size, and stored eight times the bytes. It now always compresses the ids of rows that repeat.
- **It is not free.** The profile decodes one more column, and computes the window's ends. At scale 1, where it reads every row group, that took about 1.1 of
  50 CPU seconds in a profile, which is about what the second round took. Of larger tables it reads fewer, down to one in eight from scale 13 on.
- **Its gain in time was not measured apart** from the other changes to the data path. With them, `day-window` 2 takes 7.5 s where 0.1 takes 8.4.
  That is only 1.27 times as fast as Polars, but not because of the band. In a profile of the whole process at scale 0.5, the compiler, the warm-up and the driver took 14 of 28 CPU seconds; the scan, shuffle and writer
  took 8.6, and the band's kernel and values 1.2. It took one round, planned for 4 cores or for 32.

### Tiles

Tiles are made by halving the key again and again, and dropping the blocks that cannot match. Only the exact minimum and maximum
can drop a block; the samples only size the tiles.

The boundaries are quantiles of the estimated *load*, not of the rows. By rows, a burst of 20,000 equal timestamps in a key of 3
million would be one sub-partition, and 400 million pairs in one task. A value on which several boundaries fall gets several
sub-partitions.

[Outer padding](outer-padding.md) needed no change, since matches were already reported for each block.

## Not done in 0.1

- A burst of equal timestamps is enumerated pair by pair, though it could be written as a tile.
- `abs(a.t - b.t) < 5` and `a.t - b.t BETWEEN ...` have both sides in one operand, and are not recognised.
- Very long intervals on both sides defeat the range partitioning, and get a full grid.

## Listing a window

The kernel tested the band again for every pair of a window, which cost about 40 ns a pair on `day-window`. But if the second bound rises with the first, as in
every window of one length, the two binary searches have found exactly the rows that match, and their positions are now copied whole. A key with too few rows to sort
is tested without a branch. In single profiles on a busy machine, the join went from 175 to 103 ns for each input row.
