# A sum beside `max_by` no longer equalled itself

**How it showed.** `WHERE s = (SELECT max(s) FROM totals)` gave no row if `max_by` or `any_value` stood beside the sum, or with `AND s <> e` for an integer e. Version 0.3.0 gave the row. Over a hot key, stock Spark did too.

**Cause.** [Narrowing the exact sums](narrow-exact-sums.md) had left these sums to Spark. `AggregateBeforeJoin` then split the use without the `max_by`, which added in another order.

**Fix.** The reason for the exception is gone. An exact sum's state is now 38 longs that cover every double, so Spark gives it the operator that its own sum gets, and a `first` beside it sees Spark's order.
That deletes `AddInFixedPoint`, `FixedPointSums` and the serialized form. An integer is no longer taken for a stored total, and a UDF counts as a comparison of its arguments.
A sum that must still be Spark's is [computed once](computed-once.md). If its uses are not the same plan, the joins under them stay Spark's and are not split.

We had taken the same operator to mean the same order. But the wider state spills where Spark's does not, and an independent test got another `first` in 846,900 of a million groups. So a sum that is computed once now stays Spark's.
Only where the uses stay apart is it exact, since a lost row is worse than another of the values that `first` may give.

Digits with signs of their own would save carries, but would depend on the order of the terms, and so change a shuffle's checksum in a rerun.

**Test.** In `ComparedSumsTest`: `noGroupIsLostBesideAFunctionThatPicksRows` and the two after it.

**Cost.** Spark generates no code for such an aggregate, and its wider state spills sooner. These are CPU seconds of one year's value against another's, over 3 million rows. The two modes took turns in one JVM, on three cores of a busy machine.

| | evenjoin off | exact |
| --- | --- | --- |
| `sum`, 2,000 keys | 3.8, 2.5, 2.5 | 4.9, 3.0, 3.1 |
| `stddev`, 2,000 keys | 5.4, 2.0, 2.2 | 3.8, 3.3, 3.3 |
| `sum`, 200,000 keys | 6.4, 4.8, 4.3 | 7.5, 8.0, 6.9 |

**Found by** an independent test of the narrowed exact sums.
