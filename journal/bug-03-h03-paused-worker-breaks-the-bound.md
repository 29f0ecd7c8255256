# One paused worker of five broke the load bound

**Found by** an independent test that paused a worker just after it had begun `join 1`.

**How it showed.** The load ratio was 4.33 and 2.36 in 2 of 16 pauses. The rows were exact.

**Cause.** Healthy executors fetched the stage's broadcast from the paused one, and hung for up to a minute. They had claimed nothing, so the stage stalled.
After 3 s, `StallPolicy` took every executor that ran a task for held by another job, and gave all units to the one or two that were left.

**Fix.** Workers that run the join's own tasks are given up after 3 s only if they are fewer than half. Otherwise the rest wait for the limit that ends every stall, which is 123 s by default.

**Test.** `StagePlacementTest.workersThatHangInTheJoinsOwnTasksAreAwaitedForTwoMinutes`. On real processes, 35 pauses gave ratios of at most 1.73 by the event log.

**Cost.** Such a join now waits for those fetches, and no longer finishes early on one worker. The fetch itself still hangs: 10 of those 35 joins took as long as the pause of 30 s.
