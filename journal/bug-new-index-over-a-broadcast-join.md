# An index over a join named another row in each query

**How it showed.** With the pandas API at default settings, `m.loc[[m.cost.idxmax()]]` over a skewed `merge` gave a row that did not have the highest cost. Two writes of one DataFrame also disagreed on nearly all ids
from `zipWithIndex`, from `monotonically_increasing_id` after `sortWithinPartitions`, and from a window over all rows whose order has ties. Stock Spark broadcast the join, and agreed with itself.

**Cause.** That of [Q5](bug-q05-seeded-split.md): our tiles depend on the columns that a query reads. `TagNumberedRows` did not know these ways to number rows, and stopped at a local sort.

**Fix.** It knows them now, so such a join stays Spark's if Spark would broadcast it.

**Test.** `ComputedTwiceTest.idsOverAJoinThatSparkWouldBroadcastDoNotDependOnTheColumnsRead`, of which five cases fail without the fix.

**Cost.** Such a join has Spark's speed and skew.

**What stays.** Over a join that Spark would shuffle, or after `orderBy` with ties, such ids may depend on the columns read. They may in Spark too, which fetches the rows of one key in no fixed order.

**Found by** an independent test. A second one found two windows that the first fix had missed.
