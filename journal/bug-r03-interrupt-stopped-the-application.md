# R3: on Spark 3.5, interrupting a write could stop the application

**How it showed.** A write was interrupted after an executor was lost, while Spark's scheduler was behind with its events. The `SparkContext` then stopped, with all other queries.

**Cause.** Cancelling a job only queues an event, and the write removed its shuffles at once. A fetch failure that was queued earlier then named a shuffle that was gone, and the scheduler's thread threw.

**Fix.** A join's shuffles are removed only once its last job has ended (`StageRunner.removeShuffles`). That happens in the background, so the caller does not wait for the scheduler. The check for unique ids,
whose job Spark leaves running after an interrupt, removes its shuffle only after success.

**Test.** `CancellationTest.anInterruptedWriteKeepsItsShufflesUntilTheSchedulerHasSeenTheCancellation`.

**Cost.** None.

**Found by** the review of 0.2.0.
