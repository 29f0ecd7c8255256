# A7: a stream could not go on once the jar was added or taken away

**How it showed.** Spark refused the schema of the stream's state.

**Cause.** Compared sums were stored as bytes. And on Spark 3.5, a restated filter left a column nullable that a join of two streams had stored as not null.

**Fix.** Those of [A2](bug-03-a02-stream-sums.md) and [A8](bug-03-a08-null-guard.md).

**Test.** `StreamedSumsTest.aStreamGoesOnWithTheRulesAndWithout` and `UncoveredValuesTest.aRestatedFilterStillDropsNullsFirst`.

**Cost.** None beyond theirs.

**Found by** an independent comparison with stock Spark.
