# A streamed join declined its tasks until two frozen workers woke

**Found by** the check of the promises of 0.3. An independent test of aimed faults found the cause.

**How it showed.** Two of five executors froze after `route 1`. The last four map tasks were declined about 140 times, until the two woke after 50 s.

**Cause.** Repeated map tasks had been launched on the frozen executors, and cancelled. A frozen executor never confirms a kill, so `ClaimingStage` took them for progress, and saw no stall.
The frozen workers also counted as available and had room, so no other could go beyond the cap.

**Fix.** An attempt of a cancelled stage is no progress, and nor is one on an executor that is [silent or hangs](hung-tasks.md). The pool is told of those executors, and no task waits for them.

**Test.** `StagePlacementTest.anAttemptWhoseKillIsNeverConfirmedHidesNoStall` and `noTaskWaitsForAMinorityThatIsStuck`. On real processes the join now took 14 and 15 s with two frozen executors, as it does with one.

**Cost.** None without faults.
