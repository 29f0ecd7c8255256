# An independent check of ranks and conditions on hot keys

No row was wrong, lost or doubled. One regression was found and mended. All runs were embedded, on a busy machine. **None had a cluster or a lost executor.**

## What was compared

| cases | against | what varied |
| --- | --- | --- |
| 610 random joins, of which 231 as-of | DuckDB, as multisets | All join types. Nanoseconds, decimals, unsigned integers, doubles, text and binary, at their edges, with nulls, bursts and prefixes of 2,100 bytes. Windows, boxes and `OR`s of up to nine branches. Batches from 3 rows, tasks from 1 MB, and waves. |
| 230 random statements | Spark's own join | Counts and sums, `row_number`, `EXISTS`, computed sides, collations, mixed types, guarded divisions, ANSI on and off, and a zone whose clocks change. One overflowed a decimal in both. |
| 8 joins of 400,000 rows a side | DuckDB, by count and a sum of hashes | Default settings, and 85% of the rows on two keys. |

By their manifests, 460 of the 610 had a key that was hot in both sides, 313 took several rounds, and 22 spilled. Only 70 of them, 90 statements and two large joins ran after the mend.
No run recorded whether it emitted rectangles.

## Tied times under a condition

An as-of join on a column with two values, under `left.a <> right.a`, was stopped in its fifth round after more than a minute. It had 20,000 rows a side, and the driver was busy in `AsOfTiler.halve`.

A tile with too many equally near rows falls back to all the blocks. That also counted every pair, while the limits counted 16 for each row. So no tile was small enough, and the key was partitioned until the last round.
The fallback now keeps its count. `AsOfTest` has the case: six rounds before, three after.

| tasks' CPU seconds, single runs | 20,000 rows | 300,000 rows |
| --- | --- | --- |
| 0.4.0 | 3.7 | 12.3 |
| mended | 1.9 | 13.7 |
| without the condition | 0.1 | 1.0 |

## The next cliffs

One key has 20,000 rows a side. A recognised window took 0.2 to 0.7 s of the tasks' CPU. These are single runs, and none was mended.

| condition | CPU seconds |
| --- | --- |
| a window on text under a collation | 299 |
| `startswith(l.s, r.s)` | 30 |
| as-of, under an `OR` of equalities | 15 |
| `l.d >= r.d AND l.d - r.d <= r.width`, on decimals or `UINT64` | 11 to 12 |
| `abs(l.x - r.x) + abs(l.y - r.y) < 20` | 11 |
| as-of, under a window on another column, or an inequality that never holds | 7 |
| `greatest(l.start, r.start) <= least(l.end, r.end)` | 6 |
| `abs(l.f - r.f) <= 0.00001 * r.f` | 4 |
| `abs(l.f - r.f) < 10` on `FLOAT` | 4 |
| `l.p = coalesce(r.p, l.p)` | 3 |

The manual says that a difference against a column, and numbers of any width, get a band. The rows for decimals and `FLOAT` contradict it.

## Also seen

A correlated `EXISTS` in the select list over a `UNION ALL` fails in Spark's rule `PushProjectionThroughUnion`, as in 0.4.0. A batch then starts no job, names no line, and advises running it again.
