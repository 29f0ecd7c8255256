# W18: a write over a semi or anti join fell to Spark's writer

**How it showed.** With a `DISTINCT` left side, a reader of the new folder got 6,584 of 263,394 rows. Grouped, windowed, united and repartitioned sides did the same.

**Cause.** Spark's optimizer moves such a join below those operators, and the write is then not directly over it.

**Fix.** `KeepJoinUnderWrite` puts a node between the join and its left side that no rule moves a join through, and removes it after those rules. It then tries Spark's order first, and keeps the join on top only if that makes the write ours.

**Test.** `AsInSparkWriteTest.aSemiOrAntiJoinStaysUnderItsWrite` and `aSemiJoinThatIsNotOursMovesAsInSpark`.

**Cost.** The left side of such a write is grouped, windowed or shuffled before the join has thinned it.

**Found by** the review of 0.2.0.
