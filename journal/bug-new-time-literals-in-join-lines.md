# `DATE 'today'` in a batch's `join` line was not the batch's time

**How it showed.** `TIMESTAMP 'now'` in a `join` line differed from the same literal in a statement, and from `now()`. A second run after midnight would have had another `DATE 'today'`.
It was noted as a lead during earlier fixes, and then reproduced.

**Cause.** The parser evaluates such a literal. Only statements had it replaced in their text.

**Fix.** `FixedQuery.parsed` does that for the expressions of a `join` line too.

**Test.** `SecondRunTest.givesAllLinesOfAllRunsOneTime`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
