# A3: a compared sum changed `first` and `last` beside it

**How it showed.** 128 of 300 groups had other values of `first` and `last` than in Spark, even after `ORDER BY`.

**Cause.** An exact sum turns its operator into Spark's object aggregate, which merges a group's early rows last once it has 128 groups. `AddInFixedPoint` also splits a group by the magnitude of its values.

**Fix.** A sum beside a function that picks among rows stays Spark's, with all that it is compared with. See [the decision](narrow-exact-sums.md).

**Test.** `ComparedSumsTest.functionsBesideASumGetTheirRowsInSparksOrder`.

**Cost.** Two uses of such a sum agree only as far as ordered fetches make them, which is also true of the `first` beside it.

**Found by** an independent comparison with stock Spark.
