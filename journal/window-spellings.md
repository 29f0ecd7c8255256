# Windows in any spelling

**Decision.** A band need not be the condition; it need only be *implied* by it. We derive bounds that no passing pair can lie outside, and leave the
conjunct as written to decide the pairs within. It is dropped only where the bounds are equivalent to it.

## The problem

On one key of 200,000 x 100,000 rows, a window took 3 s as `BETWEEN`, and was not done in 45 s as `a.t - b.t < 5`, with `abs` or with an `OR`.

## Why not rewrite `a - b < 5` to `a < b + 5`

They differ in five ways, and `windows.test` has a case for each of the first four.

| | what we do |
| --- | --- |
| Without ANSI mode the difference wraps around, so the greatest and the least int are 1 apart. With it, any such pair is an error. | A row outside a safe range gets an endless window, so Spark's expression sees all its pairs. |
| Spark subtracts timestamps as times on the clock. Where the clocks go back, two times an hour apart have no difference. | In such a zone the band is on the clock's time. |
| Doubles round, and NaN is greater than any limit. | The bound is moved outwards by one double, and a value that is not finite gets an endless window. |
| Under an `OR`, an operand may be null, or throw, while another disjunct holds. | A null fails only its disjunct, and an error gives an endless window. |
| `b + 5` overflows where the difference does not. | It saturates. |

The safe range is as wide as the type's greatest value, so no two values in it overflow. The obvious choice is symmetric, but for an int that ends at 2^30, which is the year 2004 in
seconds: every row would have been unsafe. So 31 of its 32 parts are positive.

The guard makes both sides intervals, which costs two computed columns on each. It is left out where an operand is known to be small, as for `unix_timestamp`, and for timestamps in
a zone with a fixed offset. Those overflow only 292,000 years apart, always with an error, and we then finish with the exact answer.

## Casts, divisions and rounding

Solving `abs(a - b) / 60 < 2.5` for the difference takes a rule for each function, with its rounding. We ask Spark instead: put a number in the difference's place, evaluate the
comparison, and bisect. That needs only a list of the functions that are monotone on each side of zero, and about 130 evaluations.

## Two windows

The profile samples only the chosen band, and the layout of the rows follows from that choice. Carrying all candidates through the shuffle would have cost every such join bytes.
So a join with several candidates runs a profile of its own first. A side that Spark computes must not run twice, and gets the first window.

## Counts and sums

Prefix sums would serve `count` and `sum`, but not `max` in a window, and would have been a second aggregator. The existing one already takes a tile at the cost of its two edges.
So the kernel covers a key's windows with tiles, as a segment tree does, for a factor of log n. No aggregate function changed.

## What it takes

`harness/attribution --scale 5` on 32 cores, in one warm PySpark, seed 575850, two runs each, every answer checked.

| a window of about 2 s | seconds | CPU seconds |
| --- | --- | --- |
| `BETWEEN` | 7.7, 5.5 | 138 |
| a difference of timestamps | 5.2, 4.4 | 109 |
| of `unix_timestamp`s | 5.4, 4.8 | 122 |
| an `OR` of two windows | 6.4, 6.2 | 158 |
| an `OR` with a null test | 5.9, 5.5 | 144 |
| after a first window that rules out nothing | 5.9, 5.8 | 141 |

The first run of `BETWEEN` also compiled the band's code, so the second runs compare better: the slowest takes 1.13 times as long, where the goal was 1.2. We had expected a difference to be slower than
`BETWEEN`, and it is quicker. Our guess is that adding two longs is cheaper than Spark's `+ INTERVAL`, which goes through the calendar.

A second series, with seed 892032 and `BETWEEN` warmed up first (5.2 s), **missed that goal twice:** casts to `BIGINT` and the `OR` each took 1.25 times as long.
A difference took 0.94 times, `abs` 0.95, and `datediff` 1.08.

A count and a sum under `shown_at <= clicked_at`, which is 1.35 trillion pairs, took 10.9 and 9.7 s.

## Why casts and `OR` were slower

A profile at scale 1 showed that the band's *values* cost more than the band. Spark takes every timestamp through the calendar, and builds the rules of its time zone anew for each, even in UTC. And we
computed the values row by row. They now come from a generated loop over arrays, and where the clocks never change, `FixedOffsetTimes` adds longs.

| CPU seconds for the values, of 10 to 14 in all | before | after |
| --- | --- | --- |
| `BETWEEN` | 0.87 | 0.04 |
| casts to `BIGINT` | 2.40 | 0.17 |
| an `OR` of two windows | 1.88 | 0.18 |

With casts, Spark's filter for nulls was also not seen to be needless, so the profile read the whole right table. Then, at scale 5 with seed 569114:

| | seconds | against `BETWEEN` | CPU seconds |
| --- | --- | --- | --- |
| `BETWEEN` | 5.6, 4.5, 4.7 | | 111 |
| casts | 5.8, 4.8, 4.8 | 1.03 | 116 |
| `OR` | 5.9, 5.8, 4.9 | **1.24** | 125 |

The `OR` still missed the goal of 1.2 by its median. It shuffled two more columns for each click: copies of the click's time in which a null had become the least and the greatest long. A column that all disjuncts
share is now used as it is. That has not been timed at scale 5.



## What is left

An `OR` gets the one window around all of its own. Two narrow windows a week apart test the week between them. Several windows for each row would need a change to the kernel and to the tiles. [The kernel has it now](conditions-on-hot-keys.md#boxes-and-branches).
