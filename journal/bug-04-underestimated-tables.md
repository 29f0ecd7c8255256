# K49: streamed joins with underestimated tables overran the heap

**Found by** [a check of streamed joins](check-of-streamed-joins-and-copies.md), by reading.

**How it showed.** Eight joins ran at once in a heap of 1,200 MB, each with a forced table of 400,000 computed keys of 1 kB. One alone finished, but eight stopped Spark.

**Cause.** Each join reserved its estimate, but its table could grow to the whole budget during `build`.

**Fix.** A join reserves its estimate and half of what is then free, and its table may not outgrow that. Otherwise the join is shuffled. All eight joins now finish.

**Cost.** A join that runs alone is shuffled if one executor's part of its table exceeds the estimate by over half of the remaining budget.

**Tests.** `TableBudgetTest.tablesThatAreAllUnderestimatedMayNotOutgrowThatMemoryEither` and `TableBuilderTest.loadingStopsAtTheLimit`.

**What is left.** Once a join has begun, an executor that Spark refuses storage memory holds the table uncharged. That is within the budget, and we have not seen it fail.
