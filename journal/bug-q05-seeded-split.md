# Q5: two writes of one DataFrame disagreed on `rand(42)`, and two projections on row ids

**How it showed.** A split into train and test had 16% of the rows in both, and 16% in neither. Ids over a join that Spark would broadcast named other
rows when other columns were read.

**Cause.** Such values follow a row's task and position. Each write drew its own seed, and its plan also followed the workers, the budgets and any
loss. Tiles depend on the width of the rows.

**Fix.** A write with such a function over its join is planned as a lazy join is: with the application's seed, which its report leaves out, and in a
fixed order. A loss moves no unit to another task. And `TagNumberedRows` leaves a join under such a function to Spark if Spark would broadcast it,
unless a hint or the mode says otherwise. Over a shuffled join the values may still depend on the columns read, as they do in Spark.

**Test.** `ComputedTwiceTest.twoWritesSplitAJoinByASeededRand` and `idsOverAJoinThatSparkWouldBroadcastDoNotDependOnTheColumnsRead`;
`LostShuffleTest.aLossMovesNoRowOfAWriteToAnotherPosition`.

**Cost.** Such a write profiles all keys, never broadcasts, and has a lazy join's bound on the load. One that Spark would broadcast has Spark's speed
and commit. `uuid()` counts too, since a DataFrame fixes its seed.

**Found by** the review of 0.2.0.
