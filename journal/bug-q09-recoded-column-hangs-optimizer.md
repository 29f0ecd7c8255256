# Q9: a column that is recoded thirty times hung the optimizer

**How it showed.** Thirty `withColumn(when ...)` steps on one column, and then a `groupBy` or a window, never left the optimizer. The query had no
join, and `mode=never` did not help.

**Cause.** Spark keeps two projections apart if the upper one reads a computed column twice. Five of our rules followed such a chain by inlining each
step, which doubles the expression every time. Two of them did so before they had looked for a join.

**Fix.** `AggregateBeforeJoin` looks for a join or a packed result first. `TagReusedPartitioning` runs only over a join, and follows sets of columns,
so it inlines nothing. `AggregateSpec`, `PartialAggregationStrategy`, `NearestJoin` and `TableSamples` inline through `Inlining`, which gives up
before an expression grows beyond 2,000 nodes.

**Test.** `OptimizerRulesTest.aColumnMayBeRecodedManyTimes`, with 40 steps: without a join, above one, below one, in its key and under an as-of join.
It turns off Spark's dynamic partition pruning and Bloom filters, since they inline a join's key in the same way.

**Cost.** A join under such a chain gets no eager aggregation and no as-of plan, and one whose key is such a chain is not sampled. Spark's shuffle
still shows its skew.

**Found by** the review of 0.2.0.
