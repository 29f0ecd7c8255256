# H1, the rest: a hung disk stopped a stage that Spark runs by itself

**Found by** an independent test of the first fix of H1.

**How it showed.** One side of a written join had a `GROUP BY`, and one of three shuffle disks hung. After 140 s with `hangSeconds=1` there was no copy and no error.

**Cause.** An adaptive plan runs that shuffle as a job of its own, before the join begins. Only the join's loops asked for copies.

**Fix.** [One thread watches all stages of the query](query-watch.md). Map tasks under a remote shuffle service now get copies too, within the attempt numbers that such a service allows. That was not run against a real service.

**Tests.** `HungWorkersTest.aStageOfSparksEndsAlthoughATaskAndItsCopyHang` and `aLastStageThatMayHaveEffectsGetsNoCopyAndFailsAtTheDeadline`.

**Cost.** The thread used 3.4 s of CPU in 734 s of a test with five executors. A task that moves no row for 20 s takes a second core.
