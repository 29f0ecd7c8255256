# An append without a join read half of an interrupted commit

**Found by** a review of the known issues.

**How it showed.** It copied the part that had arrived into its own table.

**Cause.** Any append was let through as a possible rerun or repair, though Spark's commit does not find out which it is.

**Fix.** Only a write with a join or a run id is. Two scans of one query may still see different whole commits: Spark lists each DataFrame when it is made, and a program may mean to compare the two.

**Test.** `InterruptedAppendTest.anAppendWithoutAJoinDoesNotCopyThatPart`.

**Cost.** A repair that reads the table without a join needs `spark.evenjoin.readIncomplete=true`.
