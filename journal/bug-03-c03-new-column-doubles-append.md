# A retried append doubled its rows after a table had gained a column

**Found by** an independent test of retries.

**How it showed.** The same text under the same id gave 2,000 rows for 1,000.

**Cause.** The receipt was found by a digest that had every column of every table, and a statement without a receipt ran.

**Fix.** The target and the id alone find [the record of a run](run-record.md), and an entry that the session has not matched stops any other statement. `UsedColumns` keeps unused columns out of the identity, so this retry is skipped.

**Test.** `RetriedJobTest.anAppendIsSkippedAfterATableHasGainedAColumn`, `aStatementWithAnotherPlanAsks` and `anotherStatementIsNotSkipped`.

**Cost.** Applications that share an id and a target now ask.
