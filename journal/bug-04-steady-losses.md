# K44: steady losses failed a write without the plugin

**Found by** [a check of whole statements](check-of-whole-statements.md): an aggregate after the join failed after 33 kills, and finished with the plugin.

**Cause.** Spark gives a stage up after four attempts that missed shuffle blocks, and the write then starts over with no shuffle, three times at most. The plugin raises that limit, but a session extension comes too late for it.

**Fix.** `LostAttempts` clears that count for the stages of our writes whenever an executor is lost. It stops doing so for a stage once one task has died with its executor four times, so that a task which kills its executors still fails its query.
It does nothing if the application has set `spark.stage.maxConsecutiveAttempts`.

**Test.** `LostExecutorsTest.aLossGivesAStageAfterTheJoinItsAttemptsBack`. Without the fix, that write fails with `JOB_FAILED`.

**What is left.** A side that Spark computes still starts over after each loss of its shuffle blocks, since it may come out differently.
