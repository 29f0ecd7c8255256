# After missed heartbeats, a job on one machine ended with code 56

**Found by** a run of CI on an overloaded machine. `LostShuffleTest` took 752 s, twice its usual time, and its Spark was shut down in the middle of a test.

**A wrong guess.** We suspected a race between our removal of shuffles and Spark's scheduler, and looped the tests before the failure without a result. The stack showed a shutdown hook, and the JVM's exit code was 56.

**Cause.** That code is Spark's for 60 failed heartbeats in a row, which take 600 s. Once the driver has dropped its local executor's block manager, each heartbeat tries to register it again, and asks an endpoint that only a cluster has.
Removing the block manager by hand gave that error. What removed it in the test is not known: a fetch that fails on a deleted file would, but a second run had none.

The command line sends a heartbeat each second, so 60 s are enough there. With shortened time-outs and a pause of 6 s, a batch committed its rows and still ended with code 56.

**Fix.** An embedded job and that test never end for failed heartbeats. Those go to their own process, so they prove nothing. Executors of a cluster keep Spark's limit.

An independent test of that fix found a gap. After a pause of 135 s, a job failed if a task was just asking for work, because the task counted the pause as the driver's silence. That time now runs from the call's first failure.

**Tests.** `LauncherIT.aJobOnOneMachineOutlivesItsMissedHeartbeats` and `ClaimedUnitsTest`.
