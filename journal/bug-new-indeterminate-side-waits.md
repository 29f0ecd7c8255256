# Under the fair scheduler, a join of an indeterminate side waited until another job had ended

**Overtaken in part.** By default, a join now [goes on with the workers that are there](workers-are-places.md). It waits as described here under `acceptUnevenLoad=false`.

**How it showed.** Beside a long job of short tasks in another pool, a write whose side was an RDD after two calls of `repartition` made no progress. It would have failed with `WORKERS_BUSY` after an hour.
Our fix of [R12](bug-r12-cap-lifted-beside-other-jobs.md) caused it, so no release had this bug.

**Cause.** The fair scheduler gives a free core back to the job that had it, so a stalled stage gets other workers only if it is cancelled and submitted again. Spark calls such a side indeterminate, and every stage
of the join inherited that label. Spark discards the finished tasks of such a stage when it is submitted again, so [we never cancelled one](bug-r07-livelock-and-starved-last-task.md).

**Fix.** Our stages no longer inherit the label (`PlacedRdd`), and are cancelled like any other. They do not need it. Every reader of our shuffles compares a rerun with the first run, and the copy of a side is checked for
[a mixture of two computations](bug-q01-mixed-copy.md). That check is blind with a remote shuffle service, where the label was the only guard. So the join now also starts over
if an indeterminate shuffle under a side loses an output while the side is copied (`IndeterminateShuffles`).

**Test.** `SharedClusterTest.aSideThatMayDifferEachTimeGetsTheWorkersOfALongJob`, which ran into its limit of 240 s. `LostShuffleTest.andOneOfAnIndeterminateRdd` loses a shuffle under such a side,
and `alsoUnderAShuffleManagerThatIsNotSparks` commits wrong rows on Spark 3.5 without the new check.

**Cost.** Such a side is copied once more if the loss came before any of its rows were copied. In return it is again read where it lies, and a later loss reruns only the lost tasks.

**Found by** an independent test.
