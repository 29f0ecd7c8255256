# A `DROP TABLE` of a missing table counted as done in the second run

**How it showed.** The line failed in the first run, and the second reported it as done.
It was noted as a lead during earlier fixes, and then reproduced.

**Cause.** It was recorded as begun before it failed, and a drop that has begun is done if its table has gone.

**Fix.** `DroppedTable` fails before it records anything.

**Test.** `SecondRunTest.failsAgainToDropATableThatIsMissing`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
