# A join failed with `WORKERS_BUSY` beside its own query, or beside short tasks

**Overtaken in part.** By default, a join now [goes on with the workers that are there](workers-are-places.md). It waits as described here under `acceptUnevenLoad=false`.

**How it showed.** An independent test of the fix of [R12](bug-r12-cap-lifted-beside-other-jobs.md) saw three queries fail that stock Spark finishes. In one, another branch of the same query had two tasks of 100 s on four workers.
In the second, the fair scheduler kept two workers for a job of many short tasks, and the join had a side whose stages cannot be cancelled.
In the third, one worker crashed, and the long tasks of the join's own abandoned stage counted as another job's. No release had this bug.

**Cause.** Any worker with any task counted as held, and the join failed after a minute.

**Fix.** That minute begins anew whenever an awaited worker has started a task, or is running one of the same query. After an hour it no longer does, so every wait still ends.

The second query then no longer failed after a minute, but got its workers only when the other job ended. [That has its own fix](bug-new-indeterminate-side-waits.md).

**Test.** `SharedClusterTest.aJoinWaitsLongerForItsOwnQuery` and `andForAJobThatGetsOn`. The third case takes the path of the first, and passed when it ran again.

**Cost.** Such a join may wait until the other tasks have ended, where 0.2.0 went on with an uneven load. `acceptUnevenLoad` still does that.
