# Three small faults of the SQL rules

**How it showed.** (1) Under `randomSplit`, a join of two cached tables was ours, although the splits then may overlap after a loss. (2) A forced join under a filter that is never true returned all the join's rows.
No command makes such a plan today. (3) The rules that tag a plan ran under `mode=never`.

**Cause.** (1) The tag was only on the tables, and Spark copies a cached relation without its tags. The tag for several writes in one statement had the same fault. (2) `ForcedJoin` took whatever the optimizer had left under
the projections for the join, and it leaves an empty relation there. (3) A hint can override the mode.

**Fix.** (1) Both tags are on every operator. (2) `ForcedJoin` lists the nodes that it knows, and so does `Inequality.asLong` with its types. (3) `UnlessOff` skips those rules unless the query has one of our hints.

**Test.** `OptimizerRulesTest.aRandomSplitOfCachedTablesStaysSparks`, `aForcedJoinUnderAFilterThatIsNeverTrueHasNoRows` and `underTheModeNeverOnlyAHintMakesThemTagAPlan`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
