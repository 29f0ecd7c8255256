# K44: steady losses failed a write without the plugin

**Found by** [a check of whole statements](check-of-whole-statements.md): an aggregate after the join failed after 33 kills, and finished with the plugin.

**Cause.** Spark gives a stage up after four attempts that missed shuffle blocks, and the write then starts over with no shuffle, three times at most. The plugin raises that limit, but a session extension comes too late for it.

**Fix.** `LostAttempts` clears that count for the stages of our writes whenever an executor is lost. It stops doing so for a stage once one task has died with its executor four times, so that a task which kills its executors still fails its query.
It does nothing if the application has set `spark.stage.maxConsecutiveAttempts`.

Five executors were killed in turn, one every 12 s, under a write with two shuffles after its join. Each figure is one run.

| | |
| --- | --- |
| before | It failed after 186 s and 15 kills. |
| after, with 15 kills | It finished after 245 s with the right count and sum. One stage had 16 attempts. |
| after, with kills that never stop | It was still running when we ended it after 330 s and 27 kills. |
| after, on three executors, with a task that always ends its executor | It failed after 155 s. |

**Cost.** If blocks are lost faster than they are made, the write now goes on until the losses stop, where it used to fail.

**Test.** `LostExecutorsTest.aLossGivesAStageAfterTheJoinItsAttemptsBack`. Without the fix, that write fails with `JOB_FAILED`.

**What is left.** A side that Spark computes still starts over after each loss of its shuffle blocks, since it may come out differently.
