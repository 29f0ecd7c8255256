# Sums that ignore the order of their rows, in a state of fixed width

**Decision.** A compared sum of doubles keeps five longs, and runs in Spark's generated hash aggregate. It is the same in every order, but no longer free of rounding.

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
| Fixed bins of powers of two, of which the state keeps the highest four | Chosen. The idea is known as reproducible, or binned, summation. |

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

**What is left.** A `stddev` has 13 fields where Spark's has 3, and a `corr` 32. Spark generates no code for a whole stage beyond 100 fields, which 20 compared sums reach. That case was not timed.
