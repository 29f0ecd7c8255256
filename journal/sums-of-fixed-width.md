# Sums that ignore the order of their rows, in a state of fixed width

**Overtaken:** [the exact sums are deleted](no-exact-sums.md).

**Decision.** A compared sum of doubles is the true sum, rounded once. Its partial results are a few longs in Spark's generated hash aggregate, with each value's magnitude as one more key.
The bins that came first [gave wrong values](#the-bins-were-wrong), and are gone.
The partial results have since given way to [a state that covers every double](bug-03-sum-beside-max-by.md).

## The problem

[Two uses of one sum must agree](bug-new-two-uses-after-a-loss.md#the-fourth-fix-the-order-of-fetches) if the query compares them. The first version kept a `BigInteger`.
That made it an object aggregate, which generates no code and sorts its rows once a task has 128 groups. This year's sum against last year's
[took 2 to 9 times as long](check-of-sums-filters-and-upgrades.md) as in stock Spark.

## Options

| option | verdict |
| --- | --- |
| Raise Spark's threshold of 128 groups. | The objects are not charged to Spark's memory, and the setting also governs the user's aggregates. |
| Compute the aggregate once for all its uses. | It needs a barrier ahead of the optimizer. And it does nothing for a window's sum that is compared with a group's, which `ComparedSumsTest` has. |
| Leave sums alone whose groups are provably different. | It helps only the spellings that a proof knows. Not needed once the sum is cheap. |
| An exact state of fixed width | The range of a double takes over 30 longs. |
| Fixed bins of powers of two, of which the state keeps the highest four | Chosen at first. The idea is known as reproducible, or binned, summation. |

A bin has 23 bits, so a long holds 2^40 terms without a carry. Beyond that the query fails, and does not wrap around. Three bins of 27 bits would save a long, but leave room for only 2^36 terms.
Each term loses what lies more than 69 bits under the largest. So `1e30 + 1 - 1e30` is now 0, as it is in Spark in most orders, where the `BigInteger` gave 1.

Moments keep such a sum for each power, with as many bins as a product of the largest values needs. The differences are taken without rounding at the end, so the variance of neighbouring doubles is still right.
`regr_slope` and `regr_intercept` need the same sums, and are now covered.

Spark evaluates each field of a buffer by an expression of its own. All fields read one `AddToBins`, which Spark's elimination of common subexpressions computes once.
Such an aggregate also counts as repeatable now, so it needs no ordered fetch.

## Numbers

CPU seconds of warm runs of this year against last year, over 6 million rows of Parquet, under `local[4]` on a busy machine. The first and last columns took turns in one JVM.
The query does little but add, so these ratios are near the worst.

| | evenjoin off | `BigInteger` | bins |
| --- | --- | --- | --- |
| `sum`, 100 groups | 2.3, 1.7, 2.3 | 11.5, 13.0 | 3.5, 2.6, 3.0 |
| `sum`, 2,000 groups | 3.7, 3.2, 3.1 | 15.3, 14.8 | 3.6, 3.5, 3.5 |
| `sum`, 400,000 groups | 16.7, 18.9, 16.3 | 31.6, 31.2 | 17.8, 17.3, 19.6 |
| `stddev`, 2,000 groups | 3.4, 2.4, 3.4 | 14.2, 13.9 | 4.7, 5.3, 5.3 |
| `stddev`, 400,000 groups | 19.1, 17.5, 17.8 | not run | 22.7, 22.7, 24.9 |

A multiplication in one pass, which the code now has, showed no gain: 5.6 and 6.3 s for 2,000 groups, against 5.6 and 2.6 with evenjoin off, on a still busier machine.

## The bins were wrong

We had taken the dropped bits for rounding like Spark's. But Spark drops a small term only while the running sum is large, and the bins dropped it in every order: 1e30, -1e30, 1 and 2 gave 0, where Spark and arithmetic give 3.

| option | verdict |
| --- | --- |
| More bins, and an error if the dropped bits could change the result | It fails a query that Spark finishes. |
| A long in the state that points to an exact remainder on the heap | Spark shuffles and spills that state as it is, and does not count the heap. |
| The `BigInteger` alone | Exact, at 2 to 6 times Spark's CPU. |
| The `BigInteger`, with partial results in fixed point | Chosen. |

A partial aggregate may put out several rows for one group. So `AddInFixedPoint` gives it one more key, the value's unit, which is one of 30 powers of two. One unit serves from 1.5e-8 to 7e13.
Values with the same unit are integers of 124 bits, so three longs hold the sum of 2^63 of them, and five that of their squares. No bit is dropped, and the limit of 2^40 rows is gone.
The final aggregate adds those rows as `BigInteger`s. So do windows, and partial aggregates that also merge or have a buffer of variable width. Its bytes are those of the first version.

A sum, an average and each moment is divided and rounded once, to the nearest double, also among the subnormals. So the average of three times 0.1 is 0.1, where Spark has 0.10000000000000002,
and only a result that is itself too large is infinite. Spark's own formula then makes, say, `stddev` of the moment. Infinities and NaNs add as in IEEE 754, and the sum of -0.0 is 0.0, as in Spark.

The tests are `PowerSumsTest` and `ComparedSumsTest.sumsAndAveragesAreTheTrueOnesRoundedOnce`. Of 1,500 random groups with terms that cancel, the bins gave 630 a sum or an average other than that of Python's fractions, and now none has.

CPU seconds, as above, in turns in one JVM:

| | evenjoin off | fixed point |
| --- | --- | --- |
| `sum`, 100 groups | 5.9, 4.1, 3.7 | 4.4, 3.2, 3.7 |
| `sum`, 2,000 groups | 3.0, 3.3, 3.1 | 3.7, 4.3, 2.8 |
| `sum`, 400,000 groups | 13.0, 10.3, 10.1 | 20.7, 19.1, 21.1 |
| `stddev`, 2,000 groups | 2.9, 2.7, 2.5 | 5.6, 4.4, 4.3 |
| `stddev`, 400,000 groups | 14.1, 10.9, 9.5 | 26.6, 22.3, 21.2 |
| `sum` beside a `count(DISTINCT)`, 2,000 groups | 3.7, 4.1, 4.2 | 6.0, 4.3, 4.9 |
| `sum` beside a `max` of text, 2,000 groups | 10.2, 10.1, 10.6 | 13.3, 14.1, 13.2 |

**What is left.** With 400,000 groups, the partial aggregate hardly shrinks its rows, and the final one sorts them. That costs twice Spark's CPU, where the bins cost 1.1 to 1.3 times.
Spark generates no code for a whole stage beyond 100 fields, which 20 compared sums reach. That case and windows were not timed.
