# K75 and H7: the report left out executors that other jobs held

**Found by** a script from the review of 0.2, which counts the load from Spark's event log.

**How it showed.** Another query held three of four executors. One did the whole join, and the report gave a ratio of 1.0 and no warning.

**Cause.** The report used the placement's list of workers, which has only those that have been free for the join.

**Fix.** `WorkerHistory` also keeps every place of the application, and the report lists those that were never free with a load of 0. The placement is as it was, so such a join still breaks the bound. It now says so.

**Tests.** `WorkerLoadsTest.executorsThatOtherJobsHoldThroughoutCountTowardsTheAverage` and `SharedClusterTest.byDefaultASideThatMayDifferEachTimeIsJoinedOnTheOneFreeWorker`.
