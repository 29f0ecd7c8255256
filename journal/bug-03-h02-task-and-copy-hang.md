# A join waited for a task and its copy that both hung

**Found by** reading, and listed as a limit. An independent test with two hung disks of five then showed it on real processes.

**How it showed.** A write from Spark SQL was still in `join 1` after 150 s, with three idle executors, and logged nothing.

**Cause.** `UnitLedger` allows one copy of a unit, and nothing gave an overdue backup up. `OverdueTasks`, like Spark, allows one copy of a task.

**Fix.** [A backup that hangs is given up](hung-tasks.md), which frees its units for another. Its executor counts as slow until that attempt is heard from. Other tasks get further speculative attempts.

**Test.** `HungWorkersTest.aJoinEndsAlthoughATaskAndItsCopyHang`, and `StageClaimsTest.theOnlyUnitIsJoinedAlthoughItsTaskAndItsCopyHangAndTheOthersAreSlow`. On real processes the write now ended after 26 s, and was exact.

**Cost.** If the first attempt hangs and its copies are merely very slow, some of those lose their work. In the simulation that took less than three times the unit's time.
