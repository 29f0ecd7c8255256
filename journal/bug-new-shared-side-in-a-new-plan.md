# A new plan or a scalar subquery computed a shared side twice

**How it showed.** A query used a side with generated ids twice, and Spark computes it once. Without any fault, the two uses had different ids in every row:

1. if our write was planned anew, because a lookup had a key twice or an input was touched. A loss did it too;
2. if one use was in a scalar subquery, and the side had a Python UDF or was a table of Spark's second API for sources.

**Cause.** (1) Spark's method for planning an optimized query is meant for subqueries, and reuses no exchange.
(2) Spark has finished optimizing a scalar subquery when our rules see the main query. The side then had two forms, and did not count as shared. On Spark 3.5 two equal scans of such a source never compared as equal.
And an aggregate of the subquery had by then been moved into its join, which could no longer read a broadcast of the side.

**Fix.** (1) `NewPlan` adds the reuse, also where Spark's joins run a plan again after a bad value. (2) `TagSharedSides` looks again just before planning,
and a subquery's join with a side that may differ is not aggregated first, nor is one of the main query if a subquery may differ too.

**Test.** `ComputedTwiceTest.aNewPlanOfOurWriteStillComputesASharedSideOnce`, `LostShuffleTest.ourWriteStartsOverWithOneDrawForBothUses` and `LateJoinsTest.soDoAScalarSubqueryAndItsMainQuery`,
with `evenIfTheSubqueryAggregatesAndTheSideIsSmall` and `orIfTheMainQueryAggregatesToo`.

**Cost.** (2) The side is shuffled once more, as in [Q17](bug-q17-side-computed-twice.md).
Such an aggregate makes the join's pairs even if the side is not shared, unless adaptive execution finds the product in Spark's shuffle.

**Not ours.** Spark itself computes such a side twice if the uses read other columns, or in some plans that adaptive execution changes to a broadcast. Of seven queries of the form (2), stock Spark 3.5 and 4.3 did so
in none without broadcasts, in one with the default thresholds, and in six if only adaptive execution could broadcast. Before the fix we did so in six, under each setting.

**Found by** an independent test (1). (2) was a known issue, which had been put down to Spark.
