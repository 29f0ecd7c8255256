# Under a run id, an append created its folder in steps

**Found by** a check of readers' records against the promises.

**How it showed.** A reader without the jar got a part of the first load.

**Cause.** It always moved its files in one by one, since one rename would fail one of two first loads, and Spark's writer cannot start over.

**Fix.** `FirstCommit` stages beside a missing folder and renames once. If the folder has appeared by then, it moves its staging directory inside and appends, so no work is lost. A batch, and a table whose partitions a catalog lists, still take the many steps: their record of the moves also covers the step after the commit.

**Test.** `RetriedJobTest.anAppendCreatesItsFolderInOneStepUnlessAnotherIsFirst`, and `RandomRuns` with a negative seed.

**Cost.** A long first load does not resume its finished work if another job has created the folder since it died.
