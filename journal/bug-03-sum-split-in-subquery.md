# The group with the greatest total was lost over a hot key

**How it showed.** `WHERE s = (SELECT max(s) FROM totals)` gave no row where the totals were sums of doubles over a join with a hot key. Stock Spark gave one.

**Cause.** A subquery is optimized first, and alone. `AggregateBeforeJoin` split its sum there, so `MakeComparedSumsExact` no longer took it for a use of the main query's.

**Fix.** A subquery's sums of doubles are split only when the main query is optimized, after those that are compared have become exact.

**Test.** `ComparedSumsTest.aSubquerysSumOverAJoinIsSplitOnlyIfItNeedNotBeExact`.

**Cost.** Such a compared sum makes the join's pairs, as every exact one does.

**Found by** an independent test of the narrowed exact sums.
