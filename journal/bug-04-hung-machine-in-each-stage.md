# Each stage waited anew for a machine that hung

**Found by** the work on [the query watch](query-watch.md).

**How it showed.** One of three executors of eight cores was frozen. Three small queries in a row took 44, 44 and 22 s.

**Cause.** Spark gives tasks to the free cores of such an executor, and each of those tasks got its copy only after 20 s.

**Fix.** Spark kills an attempt once its copy has won. If that attempt is still there, its machine hangs, and `HungTasks` waits only a tenth as long for later attempts on it. That needs no record, and ends when the machine recovers.
The same queries took 26, 6 and 4 s. We did not exclude the executor, as the plugin does, since that would take it from the application's other jobs too.

**Test.** `HungWorkersTest.aLaterStageDoesNotWaitAsLongForAMachineThatStillHangs`.

## What is left

A stage of claims still waits 20 s if none of its units has finished.

A hung task that hands its rows to JDBC or `foreach` still fails only after 15 hours (`HungWorkersTest.suchAStageSurvivesTheHang`). We built neither remedy.
A copy would send again the rows that the first attempt has sent, and that attempt cannot be killed. An earlier failure would end a write that only waits for a lock in its database, which looks the same to the driver and which Spark finishes.
