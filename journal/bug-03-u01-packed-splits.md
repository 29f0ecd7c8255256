# U1: two splits of a packed result overlapped

**How it showed.** A worker joined between the writes of a `randomSplit`. A quarter of the rows were then in both splits, and a quarter in neither. Without any change of the cluster, a seeded sample had other rows when it was counted than when it was collected.

**Cause.** A row's position depended on three things: the cluster for which the join was planned, the cores among which Spark divided the files, and the width of the columns that the query read.

**Fix.** `EvenJoinExec.over` makes the operator for the planner and for `ForcedJoin`, so both plan for the cluster of the first evaluation. The files are divided for that cluster too. The join of the chunks always has all their columns.
The planner's own guard, which leaves a join under a split to Spark, would give a whole product to one task. Reading all columns only under a sample or an id would need the session extension, and would miss RDD code.

**Test.** `GrowingClusterTest` and `ResultSourceTest.aRowHasOnePositionWhicheverColumnsAreRead`.

**Cost.** Expanding a few columns of a wide result takes as long as expanding all. Flat rows and aggregates without pairs still read only their columns.

**Found by** an independent test of the reader of results.
