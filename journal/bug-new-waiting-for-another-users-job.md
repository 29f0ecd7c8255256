# A write waited for ever for another user's dead job

**How it showed.** In an HDFS folder with the sticky bit, one user's job had died while it changed a partition. Another user's overwrite of that partition never ended.

**Cause.** Since W11, a commit goes on only once no other job has a record of overlapping moves. It removes a job that takes longer than a lease, but may not rename another user's folder, and so began to wait again.

**Fix.** It fails with `JOB_FAILED`, and names the job, if that is still in the way after one wait.

**Test.** `WriteProtectionTest.anOverwriteGivesUpIfAnotherUsersJobIsStuckInItsPartition`.

**Cost.** Until that user writes to the folder again, or removes the job's folder, no other user can change that partition with our commit.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
