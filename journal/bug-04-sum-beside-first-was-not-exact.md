# A compared sum beside `first` was not exact, or changed the `first`

**How it showed.** A compared sum that was computed once kept Spark's rounding errors. Where it was exact, `first` and `last` beside it picked other rows than in stock Spark.

**Cause.** An exact sum's state has 38 longs, so its aggregate spills where Spark's does not. Spark merges the spilled states of a group in any order. [An earlier fix](bug-03-sum-beside-max-by.md) had avoided that by giving up exactness.

**Fix.** That exception is deleted. `PickByPosition` replaces `first`, `last`, `min_by` and `max_by` beside an exact sum. Its state has the position of its row, so the order of merging does not matter.

A second aggregate for the sums would have left Spark's own untouched, but computes the input twice. One position for each spilled state is not enough for `last`, once a third state is merged between two. Neither was built.

**What is left.** The rest comes from reading. Beside `DISTINCT` or `collect_list`, the function stays Spark's, whose pick does not follow the order of the rows even without a spill. A spill also changes the order in which the groups come out, which Spark does not define.

A later run measured it beside `collect_set`, with six rows a group after an `ORDER BY`. With 300 to 30,000 groups, 128 missed that order, with and without evenjoin. With 400,000, 512 did in Spark and 386,944 with evenjoin, probably because the wide states then spill.
To replace the pick there too should restore the order, but would differ from Spark in those 128 groups of every small query, so it was not built. No cheap test shows it, since the threshold follows the heap.

**Test.** `ComputedOnceTest.aComparedSumBesideItIsTheTrueOne` replaces a test that demanded Spark's sum. `ComparedSumsTest.aSpillChangesNoPickedRow` failed with the deletion alone.

**Cost.** Such a sum has [the cost of exactness](bug-03-sum-beside-max-by.md) again, and each pick has one more long. A map task that runs again on rows in another order writes other positions, which counts as another content of its shuffle.

**Found by** an independent comparison with stock Spark, and a check of the promises.
