# As-of joins

**Decision.** An as-of join is a band with one more flag. Each left row is in exactly one tile, which has every right block that can hold its
partner. Ties go by the rows' values. In Spark, `row_number() = 1` and `max_by` keep their own operator, unless a look at the data shows that it would drop nothing.

## The problem

"Which impression came last before this click?" was not answered in 45 s on one key of 200,000 x 100,000 rows, in any spelling, by us or by Spark. All
spellings make the key's 10 billion pairs, and keep 200,000. Spark 4.3's own operator was not done in that time either.

## Across tasks

A left row's partner may lie any distance back, so a band's tiles do not hold it for certain. Only the last option was built.

| option | |
| --- | --- |
| Give each right row the time of the next as its end, and run a band join | That is the hand rewrite with `lead`. It needs a shuffle and a sort before the join, in which the giant key is one task. |
| Let each tile report its best candidates, as it does its matches | The driver would hold 8 bytes for each hot row where it now holds a bit, and the pairs would need a second stage. |
| Sort all rows of both sides together, and pass each range's last row on | A second join path. |
| **Halve only the left side, and give a chunk all the right blocks that it may need** | Chosen. |

The mappers already report each block's least and greatest value, and those belong to real rows. So the driver knows a right row that matches a whole
left chunk, and no block that ends before that row is needed. With a tolerance, the row counts only if its whole block is within it. A tile owns its left rows, so there is no
padding stage, and a join that feeds Spark's operators runs no tile twice.

A tolerance such as `c.t - i.t <= 604800` stays a filter, because of [overflow](window-spellings.md), and at first that made every tile fetch a week of right rows. But the filter
can reject only a row with an endless window, and the blocks' extremes show whether they have one.

That reasoning would be wrong if two keys shared a route, since the known row might have the other key. The mappers compare the keys on a hot route for packed
results already, and now do so here. The property test forces such collisions.

Three more inputs would have broken the load bound, and each has a case in `AsOfTest`:

- *Few left rows, and many right ones.* A left block would span all time. So the left side is also divided at the right side's boundaries.
- *A burst of right rows at one time,* all of which each later tile would need in order to break the tie. Mappers keep only the winner of each time in a
  batch, with the code that drops a semi join's repeats.
- *One wide right row that is the partner of many.* Such a tile is cut into shares like any other, but only by its left rows.

The search for the worst load ended at 1.73 at most, with a median of 1.29, over 24 climbs.

## Under a further test of both sides

With `left.site <> right.site`, no right row is known to match, so a tile needs all the earlier ones. The left side was spread by its candidate pairs, which
does nothing for a key with few left rows. We had only reasoned that this breaks the load bound, and the search had not found it. Inputs made for it did, on 16 simulated workers:

| the key's left and right rows | busiest worker over the average, before |
| --- | --- |
| 1 and 80,000 | 2.67 |
| 5 and 80,000 | 2.41 |
| 3 and 400 of 20 KB | 4.61 |

All are now within the bound. The right side has to be divided, and something must then choose among the parts' partners. Only the last option was built.

| option | |
| --- | --- |
| Tiles report which left rows matched, and the nearest such tile emits | It needs no new shuffle. But a burst of equal times spans tiles, and its tie is broken by the rows' values. |
| Tiles send their best rows to the driver | That is a row for each left row and part, in the driver's memory. |
| Join with the near blocks, and defer the left rows that find no partner there | The cheapest for a test that most pairs pass. But one row that never matches still needs the whole side, so it only postpones the question. |
| **A semi-join reduction in the next round's mappers** | Chosen. Each mapper joins a left chunk with one right part, and routes only the right rows that were nearest. The round then joins as usual. |

A tile's reduced rows go to that tile alone. Our first plan pooled them, which makes no progress when both sides are giant: nearly every right row is the partner of some left row. If the reduced rows are still
too many, they are reduced again, in parts at least twice as large as the left chunk, so each round halves them.

**A defect that this work showed.** The mappers compared the keys on a hot route only in an as-of join without any filter. So the tiler never knew that a route had one key under a tolerance written as a
difference, and the reasoning above about endless windows never came into effect. Nor did the like shortcut of [`EXISTS`](ending-early.md#exists). No row was wrong, and their tests passed, since they checked the
rows and the load ratio, and fetching everything everywhere is even. `AsOfTest` now asserts that such a tolerance needs no reduction.

## Ties

pandas takes the last row in the table's order. We do not have that order: a bucket that spills is partitioned as its blocks arrive. And a rule by position would
give another answer once the files are compacted. So the greatest row wins. Only the columns that the result reads take part, because otherwise a narrow
result would have to read a wide table. The rule is an `ORDER BY`, so DuckDB can repeat it, and the further terms of a `row_number` simply go in front.

## In Spark

[The optimizer must see only Spark's own joins](optimizer-rules.md). An as-of join is no `Join`: a filter on its right columns must not be pushed into that side. So the
marker `AsOf` is added only in the planner.

**`ASOF JOIN`** reaches the planner as Spark's own node. A `merge_asof` is the same node, but Spark's first rule turns it into a subquery. In 4.3 the node has a flag that
keeps it whole, and we set that. For earlier releases we would need a binary node of our own, which is what once gave wrong rows; so there it stays Spark's.

**We guessed that Spark takes the nearest row.** It takes the least *distance*, and subtracts timestamps as times on the clock. In Los Angeles, a forward join from 01:40 summer
time chose 01:10 winter time over 01:50 summer time, which is 20 minutes nearer. Without ANSI mode, one from -5 chose 2,147,483,647 over 0. Only a backward `ASOF JOIN`
compares the times. The jar must change no answer, so the other cases are taken only where the distance keeps the order.

**`row_number() = 1` and `max_by`** are not as-of joins if two left rows are in one group, and no table promises that they are not. What always holds is weaker: a pair that
is not first among its left row's is not first in its group. `PartialFirstRows` says just that, and doing nothing is a right plan for it, so it survives any rule. That makes the
cost linear. But Spark's window then shuffles and sorts every row again, and Spark's writer stores them.

So under our write, the operator checks at the start whether the ids are unique. If they are not, it finds each group's first left row the slow way, and joins only those. The plan and
the write are thus the same either way, and nothing is decided by a guess. A sample is used only to avoid a hopeless check. Serial numbers are checked through bitmaps.

Any other ids were first joined with themselves, and the operator counted the pairs. That took no new machinery, but it read and shuffled every id twice, and cost as much as the as-of join itself.
The check only has to *prove* that ids are unique, so eight bytes of a hash for each are enough (`IdHashes`): a repeat by chance sends the join the slow way, which is exact too. Among 40 billion
64-bit hashes about 40 repeat, so a second hash chooses the partition, which by our arithmetic makes that about one job in a hundred. The self-join is in the history before that class.

`max_by(x, t)` is null where `t` is, and we computed that for each column. But a partner's time is never null, and padding is null anyway, so the columns are now written as they are.

## What it takes

### At first

`harness/attribution --scale 5` on 32 cores, seed 575850, two runs each, every answer checked. The giant key has 3 million clicks and 900,000 impressions.

| in one warm PySpark | seconds | against `uniform` 5 | CPU seconds |
| --- | --- | --- | --- |
| the plain join of `uniform` 5 | 3.9, 3.3 | | 93 |
| `ASOF JOIN` | 4.2, 3.7 | 1.11 | 103 |
| `merge_asof` | 4.4, 4.1 | 1.21 | 100 |
| `row_number() = 1` | 5.5, 3.8 | 1.31 | 111 |
| the same by `string(click_id)`, which takes the self-join | 8.3, 6.4 | **2.07** | 181 |
| `max` | 3.8, 3.4 | 1.02 | 90 |
| `max_by` of five columns | 4.9, 4.4 | 1.31 | 119 |

| as a whole process | seconds | CPU seconds |
| --- | --- | --- |
| `evenjoin join` of `uniform` 5 | 7.5, 6.3 | 121 |
| `evenjoin join --asof` | 7.8, 7.2 | 132 |
| DuckDB 2.0.1, `ASOF JOIN`, one run | 9.4 | 212 |
| Polars 2.2.0, `sort` and `join_asof`, one run with each of its engines | 15.8, 15.4 | 326, 313 |

The goal was 1.5 times `uniform`, which ids of text miss, and twice the speed of the peers. Against DuckDB that holds only in a warm session, 2.4 times. From the command line it is
1.25 times, because half of our time there is the start of Spark and its compiler.

### With hashed ids

The same command on another machine of 32 cores, seed 569114, three runs each, every answer checked.

| | seconds | against `uniform` 5 | CPU seconds |
| --- | --- | --- | --- |
| the plain join of `uniform` 5, in one warm PySpark | 3.8, 3.6, 3.4 | | 93 |
| `ASOF JOIN` | 4.2, 3.9, 3.7 | 1.08 | 99 |
| `max_by` of five columns | 4.6, 4.0, 4.0 | 1.12 | 103 |
| `row_number() = 1` by `string(click_id)` | 8.8, 5.5, 5.5 | **1.54** | 132 |
| `evenjoin join` of `uniform` 5, as a whole process | 8.5, 7.1, 6.8 | | 125 |
| `evenjoin join --asof` | 8.5, 7.7, 8.6 | 1.20 | 144 |
| DuckDB, one run | 11.1 | | 252 |
| Polars, one run | 18.7 | | 384 |

**Two goals are still missed.**

- *Ids of text take 1.54 times as long, and not 1.5.* At scale 1, hashing them and testing the hashes is 0.8 of 15 CPU seconds, of which half are cache misses in sets of 32 MB. Smaller sets are the next thing to try.
  Most of the rest is the benchmark's own conversion of numbers to text, row by row. We tried a generated loop for that, and dropped it: its text comes as a dictionary that the shuffle does not take, and
  a table that stores its ids as text converts nothing. The check could also run beside the profile, and not before it.
- *From the command line we are 1.3 times as fast as DuckDB, and not twice;* Polars takes 2.2 times as long. In a warm session we are 2.8 times as fast as DuckDB. The as-of kernel is 0.5 of 10.6 CPU seconds in a profile
  at scale 1, so nothing of its own can close that gap: the plain join alone takes longer than half of DuckDB's time. What is left to gain is in [the start](start-up.md), and in compiling the band's code during the warm-up.


## What is left

- Under a further test of both sides, each left chunk met all the earlier right rows. [The nearest blocks now go first](conditions-on-hot-keys.md#the-nearest-blocks-first).
- The nearest row in either direction is not built.
