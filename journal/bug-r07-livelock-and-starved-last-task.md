# R7: beside other jobs, a write never ended, or its last task starved

**Overtaken in part.** By default, a join now [goes on with the workers that are there](workers-are-places.md). It waits as described here under `acceptUnevenLoad=false`.

**How it showed.** On Spark 3.5, with half of the cores held and a side that Spark calls indeterminate, a write submitted the same stage for ever. Under the fair scheduler, beside a job of many short tasks,
a stage's last task was declined for 309 s, where Spark's own join took 38.

**Cause.** A stalled stage was cancelled and submitted again. Spark 3.5 then discarded its finished map tasks, and finishing them again counted as progress, so the cap was never lifted.
In the second case each declined attempt lost its core to the other job at once. The driver's poll hardly ever saw one running, and started its count again whenever it saw none.

**Fix.** Progress is the most tasks that were ever finished. Declines are counted by the placement itself, and time without an offer no longer resets the count. A stage that stalls goes on under the next rule without being
cancelled. It is cancelled only if its declined attempts occupy cores that other jobs may need, and never if Spark might discard its finished tasks.

Time in which a stage is offered no core still does not count as a stall. Otherwise the cap would be lifted for any job that waits its turn. So where offers are rare, the cap is lifted after 5 declines for each second of `placementWaitSeconds`.

**Test.** In `SharedClusterTest`, `aSideThatMayDifferEachTimeIsJoinedWhileHalfTheCoresAreHeld` and `aLastTaskThatIsDeclinedOnlyNowAndThenStallsItsStage`. Both now accept an uneven load, since half of the workers or fewer cannot keep the bound.
Their twins `withoutThatConsentItFailsAndCommitsNothing` and `withoutConsentSuchAStallEndsInAnError` do not, and require `WORKERS_BUSY`.

**Cost.** None now. At first a stage that used to starve gave up the load bound. The cap is no longer lifted, and the time between offers counts; see [R12](bug-r12-cap-lifted-beside-other-jobs.md).

**Found by** the review of 0.2.0.
