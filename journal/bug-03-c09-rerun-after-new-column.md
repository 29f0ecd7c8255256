# The rerun of an interrupted write was not recognised after a new column

**Found by** an independent test of retries.

**How it showed.** Without a run id, an append had 3,372,000 rows for 3,000,000, and an update that added a column was applied twice to half of its partitions.

**Cause.** Another digest was taken for proof of another statement.

**Fix.** Any append may be the rerun of an interrupted one, and so may any overwrite that reads what an interrupted one has replaced. The rows decide, or the user. The record also has the identity without unused columns, so that the first case completes by itself. A repair by hand is now compared too, and at first asked if no column was free of constants. Whole rows now show that it adds only missing ones.

**Test.** `InterruptedAppendTest.aRerunWhoseInputHasGainedAColumnAddsEachRowOnce` and `HiddenOwnInputTest.aRerunWithAnotherPlanAsksAndThenCompletesIt`.

**Cost.** After a crash in a commit, an unrelated append without a run id asks once.
