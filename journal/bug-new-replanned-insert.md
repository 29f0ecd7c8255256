# A small write lost its commit, or its second attempt, once it was planned again

**Found by** a reading of `CommittedInsert`. Tests then showed both.

**How it showed.** If a reason for Spark's commit came up during a shuffle, adaptive execution took the new plan, and a failed overwrite deleted the old rows. And a write that had been planned again failed after a loss, where it should have started over.

**Cause.** `KeepWriteSafe` knew only evenjoin's writer. The new plan holds finished stages, and a query with those counted as one that may not run again.

**Fix.** `KeepWriteSafe` refuses such a plan, and a further attempt begins from the query without its stages.

**Test.** `CommittedInsertTest.aNewPlanDoesNotHandTheCommitToSpark`, and `aWriteThatWasPlannedAgainAfterItsShuffleStartsOverAfterALoss`, in which a function throws the error of a loss.

**Cost.** None.
