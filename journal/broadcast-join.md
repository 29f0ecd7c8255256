# A small side spares the large one its shuffle

**Decision.** Under our write, a small side is routed alone, and one unit for each split of the large side scans that split itself and fetches
the whole small side. We choose this from exact counts of the keys, taken beforehand, and only where the load is then known to be even.
Everything else is shuffled as before.

## The problem

With text of several KB beside a small right side, we ran at 0.45 of DuckDB's speed. Each byte of text was serialised, written to the shuffle,
checksummed twice, read, deserialised and partitioned, only to meet a table of a megabyte. That was a quarter of the profile, and the garbage
that it made was most of another third.

**The gain.** `long-text` 4 now takes 14.2 s where 0.1 takes 32.1, with 156 MB of shuffle instead of 19 GB. That includes the other changes to the data path.
It is [still only 0.6 of the fastest peers' speed](runs/benchmarks-0.2.md).

## What a unit is

A unit is a tile in which one side's chunk is a split of the input, and not shuffle blocks. So nearly everything is shared with tiles:

- The small side goes through the ordinary shuffle, into one partition. A rerun of its mappers is checked in every byte, and it can spill.
- The split is joined slice by slice by `BufferJoin`, the kernel of buckets and tiles, so every condition and band works.
- A row of the split meets all its partners in one unit, which pads it. The units report the small side's matches as bitmaps, and the stage
  `pad` pads each of its rows once, [as for a hot key](outer-padding.md).
- A split is a range of rows in pinned files, so a rerun reads the same rows. The units must scan exactly as many as were counted.

## Keeping the load bound

A bucket that meets a heavy key defers it to the next round. A unit cannot do that cheaply, since its rows are in no shuffle. We compared
four ways on paper, and built the last.

1. *A budget, and the rest of the split in shares.* Each share scans the split again, and a single wide row with many partners still cannot be divided.
2. *A budget, and the rest through the shuffle in round 2.* The small side's matches would have to be carried from one round's blocks to another's.
3. *A budget, and start over with the shuffle if any unit exceeds it.* Simple, but ordinary skew would cost a whole wasted pass.
4. **Count first.** The stage `list` gives the hash and size of each row of the small side. The stage `probe` scans only the large side's keys,
   and counts each split's partners. Units then have known costs and need no budget. The two stages run only if the footers make a broadcast look promising.

`BroadcastPlanner` then demands that no unit has over twice the mean load, and that there are four for each worker. Under a condition,
the output is known only to lie between two counts, and these may differ by a sixth of the unit's load. So an inner join with a
condition is broadcast only if few keys match.

**The keys do not tell** how wide the matching rows are. We first planned with the mean width, and let a unit's bytes be up to twice its plan. Random tables stayed under
1.75, and we took that for enough. A table that was made for it, in which the matching rows are the wide ones in a fifth of the splits, gave fast workers 2.14 times the average.

| | why not, or why |
| --- | --- |
| Shuffle whenever the widths matter | That is every selective join of a table with text, and a shuffle costs more than a second scan. |
| Cap a worker by the bytes of its finished units | A worker with many cores runs all its units at once. |
| A lower cap for such joins | A unit may be off by a factor of two, so the cap would have to be 1. |
| **Probe again, with whole rows** | Chosen. It runs only if the first probe favours a broadcast, the side has text, and its rows are not all emitted equally often. A left join with unique keys, such as `long-text`, needs none. |

The room for a condition was also too large: a quarter, where the last cap of 1.7 leaves a sixth.

## Fewer bytes, counting the result's

Our first rule compared only the bytes fetched with the bytes shuffled. But a shuffle also brings equal keys together, so that the result stores each row of
the small side once, as a run. Without it, that row is stored again for each slice in which it matches. So a slice is up to 64 times the small side, and the
planner refuses if the small side's stored copies could exceed a thirty-second of the large side's bytes. A selective join passes that test with a larger
small side, since few of its rows are emitted.

Our first limit was a sixteenth, with slices of 16 times. On 10 million narrow rows beside 3,000 (`lopsided --scale 0.4 --right-rows 3000`), the result was then
1.13 times as large as after a shuffle, because the copies compress worse than the large side does. Now it is 1.04 times, and the shuffle has 0.7 MB instead of 111.

`lopsided` itself (50:1 in narrow rows) and `mid-products` are still shuffled on 32 cores: 64 units would fetch more than the shuffle moves.

## Not done

- A join that feeds Spark's operators or an aggregate is never broadcast by us. Spark broadcasts those with a side under its own threshold.
- The large side must be one that our reader scans, with or without a filter.
- Each unit fetches and groups the small side for itself. One copy for each executor would let a side be broadcast that is as many times larger as it has cores.
- `explain` and the size forecast describe the shuffle, also for a join that will be broadcast.
- A left join with unique keys emits each row of the large side once, so its column chunks could be copied without being decompressed. [That keeps the
  input's giant pages](known-matches.md#long-values), which are slow to read.
- One key with many partners sends the whole join through the shuffle.
