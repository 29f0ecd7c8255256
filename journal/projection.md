# Expressions over a tile

**Decision.** Projections, filters, Python UDFs and broadcast hash joins between the join and our write become a `Projection`: steps
that turn output batches into output batches. A step that reads one side maps that side's chunk, and the tile stays a tile. A last
column that reads both sides is computed by the writer, slice by slice, beside the unexpanded others. All expressions are Spark's own code.

    Spark's operators --> Pipeline --> ProjectionPlanner --> steps:  ColumnLoop, RowMapper (one side, or pairs), PairCondition, PythonCall
                                                             last:   TileExtender --> ExtendedTile --> PairColumnEncoder

## The problem

Any computed column cost a write our writer and our commit. On `nightly` 1 in a warm session, the bare write took 1.9 s, and the same
with one-sided columns 42.4 s, with a column of both sides 32.8 s, and with a lookup 36.4 s. Such a write was not atomic either.

## Where a new column goes

| option | |
| --- | --- |
| Compute it under the join | No. It would be evaluated on rows that are in no result, so ANSI errors appear that Spark does not raise; padding needs its value for nulls; and it would be shuffled. |
| Give each column of an output batch its own positions | No. It saves a copy, but every sink and encoder would have to know. |
| **Gather the side's distinct rows, and append the column** | The sinks see an ordinary tile or list, and know nothing of expressions. It costs one more copy of that side's rows, which the figures below include. |

A filter copies nothing: it drops positions. A lookup may give a row several results, which makes the chunk longer. So columns, filters and
lookups are one algorithm, `RowMapper`, over a function from a row to any number of rows. Padding goes through it as one row of nulls.
`coalesce(left.key, right.key)` reads both sides, but on a matched row it is the left key, so `USING` costs nothing.
We first treated a literal as any other column, and a stored partition value then cost a Delta write 25 to 30% more CPU. Now one filled column serves every batch.

## Errors and random values

Spark's rows decide Spark's errors, so `Pipeline` follows its generated code and not the algebra: conjuncts run in order and stop at a null,
tests of a column for null go first, and a value with one use is evaluated at that use, where a `CASE` may guard it. A one-sided step sees only
rows that have a partner left. `ProjectionFuzzTest` holds that a write fails if and only if a stock Spark's query does.
We first claimed that of filters [under the join](filtered-scan.md) too, and one of 879 random queries refuted it: there we may finish where Spark fails.

A value that is not deterministic is computed once for each pair, before any filter or lookup above it. The join has several stages, whose tasks
each begin at partition 0. With Spark's partition index, `rand(7)` and `monotonically_increasing_id()` would repeat in each stage. So the tasks
are numbered through the whole join.

Filters and lookups change the number of rows, and the commit compares the files' rows with the join's. Each step counts what it adds
and removes from its function's answers, not from what it hands on, so the comparison still finds a lost row.

A lookup that can multiply rows [broke the load bound](bug-r08-lookup-that-fans-out.md), and is now planned as a join wherever that changes no answer.

## A column of both sides

CPU seconds of the whole write on a busy machine, as a multiple of the bare write's, with `nightly` 0.2 or 0.3 on six cores. They are single runs and
served only to find the way. The writer was replaced between the first row and the second, and other work made it faster between all of them.

| | `cost - bid` | `clicked_at > shown_at` | a filter of both |
| --- | --- | --- | --- |
| expand the tile, and copy one side for each pair | 5.9 | 4.6 | 3.5 |
| expand only that column; take `cast(cost AS double)` out of the pair | 4.8 | 3.5 | 3.7 |
| evaluate in a generated loop, without rows (`PairLoop`) | 5.6 | 2.3 | 2.9 |
| give smaller slices row groups of their own; use the loop for lists too | 1.6 | 1.1 | 1.9 |

We guessed that expanding the other eleven columns was nearly all of the cost. The profile then showed the rows: reading two columns into a row,
`UnsafeProjection`, and reading the result out of it. `PairLoop` puts Spark's generated code into a loop over our arrays. It also serves a join's own
condition and a filter under the join. The next profile showed a quarter of the time in slices under half a million pairs, which the writer listed as
it does for plain tiles; an extended slice now gets a row group from 32,000 pairs on, and listed pairs use the loop too.

At first only columns of fixed width were left to the writer, which had to know a row group's size before it encoded the sides. Now it encodes the further columns first, and ends the slice where they fill a row group,
even within an outer row. So text expands only itself too, and no value can be too large.

Money is seldom a `double`, and `cost - CAST(bid AS DECIMAL(9, 4))` turned out ten times as costly as the bare write: the cast goes through a string, for each pair. It may fail, so it had to stay in its place.
`OneSidedParts` now tries it once for each row, and holds an error back: a pair that finds a null evaluates the part itself. So the query fails exactly where it did.

| CPU seconds, `nightly` 0.625 on four busy cores; the bare write takes 9.8 | before | after |
| --- | --- | --- |
| `both-decimal` | 84 | 22 |
| `both-text`, a `CASE` that picks the publisher | 99 | 35 |

**`cost - bid` as a `double` stays far over its goal,** because of its bytes and not of its CPU time. Three billion doubles are 24 GB, which zstd does not shrink, and the time is that of forcing them to disk.
A dictionary might make it a third as large here, since 6 million pairs had 656,000 values. But that is so only because both inputs have few digits, and its table would outgrow a row group's memory, so we did not build it.
The same difference as a decimal adds 0.8 GB.

## One side, again

One-sided columns and lookups took 1.38 and 1.34 times the bare write. Half of the excess was the way of a row through Spark's row classes, and the copy of its side.

- `ColumnLoop` runs numbers through the generated loop, and writes them at their rows' own positions, so nothing is copied. That took about a seventh off the excess, less than we had guessed: 1.36 at scale 5.
- `ResultCache` keeps a function's results by the value of its one input, a number or a dictionary id. A lookup's key and a text's id repeat far more than rows do. It turns itself off if most rows miss.

Evaluating a function for a whole dictionary in advance would also spare the writer its hashing. But it would see values that no row of the result has, so it could serve only functions that cannot fail. It was not built.

## Ids for computed texts, and results in place

One-sided columns still took 1.36 times the bare write, a lookup 1.40, and a text of both sides 3.6. The figures are CPU seconds in profiles of `nightly` 0.625 on four busy cores, where the bare write has 6 to 7.

| the profile showed | seconds | what we did |
| --- | --- | --- |
| `cost * 1.1` goes through `BigDecimal` | 0.34 | `UnscaledArithmetic` computes decimals of up to 18 digits as longs, with Spark's own expressions for that. It left 0.06. |
| The writer hashes a computed text for each row, though the cache had just found it by its value | 0.2 | Each task numbers its computed texts in a growing dictionary (`TextIds`), and the writer translates ids as it does the job's. |
| A cached result is appended to a copy of its row, and the copy is remembered for the row's next pair | 0.35 | With ids all results have a fixed width, so `CachedResults` puts them at their rows' positions. It replaces `ResultCache`, and `RowMapper` is as simple as before that. |
| A text of both sides is copied, hashed and compared for each pair | 9 of 22 | The loop gives ids too. A `CASE` returns the same two objects again and again, so those are known by identity and never hashed. The profile fell to 16. |
| A decimal of both sides is an object for each pair | 3.7 | Unscaled, and stored without ever being a `Decimal`: 1.4. |

The price is that the cache is given up for the rest of a task at the first text over 256 bytes, at the 65,536th distinct one, and at the first key with two matches. A tile's chunk of more than about 400,000 rows goes past it.

**A dictionary for `cost - bid` was tried after all,** by force and with row groups of 64 MB. The result shrank from 3,181 to 1,924 MB, but its CPU seconds rose from 19 to 46, since nearly every look-up misses the processor's cache.
That is over four times the bare write's, so it misses the goal as the plain doubles do, and was not kept. Evaluating distinct inputs only would not help either: a chunk of a few thousand impressions has nearly as many bids.

## Memory

The steps' buffers were bounded, but not charged. Each step now states its memory, and a task reserves their sum from Spark, up to half of what it keeps for the writer. With less, all buffers shrink alike, down to 128 KB each.

## Python UDFs

Spark's Python runner pulls rows, and a projection is pushed. Three ways did not work out on paper. Its public entry point keeps a page of memory until the task ends,
so it cannot be called for each batch. Spilling a task's output for one call at the end needs disk that Spark's write does not. A thread of its own would
evaluate expressions away from the task's context. So `PythonCall` collects 32 MB of unexpanded output batches and calls the runner underneath, through a shim.
A UDF that takes an iterator would load its model again for each call, so such a write stays Spark's.

## The figures

`harness/run pipelines --scale 5` times each form against the bare write, and checks it against DuckDB. In the last of the rough runs above, the CPU
ratios were 0.9 for literals, 1.0 for one-sided filters over or under the join, 1.3 for two one-sided columns, and 1.4 for a lookup. The last two pay for copying their side's rows, and for
evaluating row by row.

At `0316bf72`, on 32 idle cores, two warm runs each of `nightly` 5 (seed 840217; the bare write took 3.8 and 4.2 s, 108 CPU seconds and 2.7 GB):

| form | seconds | against the bare write | CPU seconds | GB |
| --- | --- | --- | --- | --- |
| `filter-under` | 4.6, 4.9 | 1.18 | 130 | 2.7 |
| `lookup` | 5.1, 5.7 | 1.34 | 143 | 2.8 |
| `one-sided` | 5.3, 5.8 | 1.38 | 152 | 3.1 |
| `both-sides` | 19.3, 42.9 | 7.7 | 210 | 29.3 |

The goals were 1.3, and 3 for a column of both sides, so three of the four miss them. That column has a value for each pair, and makes the result 11 times as large. These runs were not checked, to save
time; all forms had been, against DuckDB, at scale 0.2 on a build of an hour before.

At `051b0624`, with `ColumnLoop` but before `ResultCache` (seed 528045; the bare write took 3.7 and 3.8 s, 102 CPU seconds and 2.7 GB; not checked at this scale):

| form | seconds | against the bare write | CPU seconds | GB |
| --- | --- | --- | --- | --- |
| `create-table` | 3.7, 3.7 | 1.00 | 100 | 2.7 |
| `constants` | 3.9, 3.9 | 1.05 | 105 | 2.7 |
| `filter-over` | 4.2, 4.3 | 1.14 | 116 | 2.7 |
| `one-sided` | 5.1, 5.1 | **1.36** | 140 | 3.1 |
| `lookup` | 5.2, 5.3 | **1.40** | 139 | 2.8 |
| `both-flag` | 5.5, 5.8 | 1.50 | 152 | 3.1 |
| `both-decimal` | 9.0, 9.7 | 2.48 | 263 | 3.5 |
| `both-filter` | 9.9, 10.0 | 2.66 | 284 | 4.3 |

With `ResultCache` there is only a run on a machine whose cores were often taken away (seed 61877): the bare write took 5.4 and 6.1 s, `lookup` 6.9 and 7.4 (1.24), and `one-sided` 7.4 and 10.1 (1.52).
So the cache's gain at this size is not shown. In the same run the command line took 10.7 and 10.9 s as a whole process.

Just before `9503e8fb`, with ids and results in place, `one-sided` took 1.09 times the bare write, `lookup` 1.19, `both-decimal` 1.60 and `both-text` 2.03: [the table](runs/benchmarks-0.2.md#as-pipelines-write-it).
The writer had become faster meanwhile too. `both-sides` was not timed again, nor was the disk alone, so its floor is only an inference from its 29 GB.
