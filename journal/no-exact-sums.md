# Compared sums are computed once, and not exactly

**Decision.** A sum of doubles keeps Spark's function. If a query compares it with another use of itself, `ComputeOnce` gives both uses one result. a1e77df0 is the last release with exact sums.

## The problem

[Exact sums](sums-of-fixed-width.md) made two uses equal however they were computed. But they replaced Spark's aggregate, and each round of tests found another way in which that showed: in streams, beside `first`, against stored totals, and over infinities.
Two cases had no fix. A covariance over an infinity was NaN. Beside `collect_set`, the wide state spilled, and `first` missed the order of its rows in 333,181 of 400,000 groups, against about 300 in stock Spark.
So a rule that mended one of Spark's wrong results gave wrong results that Spark does not.

## What it costs

`ComparedSumsTest` has a table whose rows come in another order each time, with the reuse of exchanges off. Under exact sums, its 13 joins on two uses of a sum all kept their 30 groups.

| the uses | after the deletion alone | now |
| --- | --- | --- |
| one view or `WITH` table, compared by a join, a filter or a subquery (5 queries) | right | right |
| one view, compared by `INTERSECT` or `UNION` (2) | a wrong number of groups | right |
| spelt apart: a window against a group, or two different select lists (5) | lost groups | lose groups |
| a `WITH` table with `rand()` in its filter (1) | lost groups | loses groups |

The last six are stock Spark's behaviour on such a table. Their uses get their rows from Spark's own joins, so evenjoin adds no disorder of its own. Three of them stay as expected failures.

**A wrong guess.** We took the deletion for enough. But the uses are marked before the optimizer, which is when `INTERSECT` and `UNION` become a join and an aggregate, so `ComparedSums` had to learn those two.

The deletion removes 471 lines of arithmetic, and the 1.2 to 1.7 times of Spark's CPU that exactness took. In return, the uses share one shuffle. That was not timed.
