# R12: beside other jobs, the load cap was lifted after 3 s

**Overtaken in part.** By default, a join now [goes on with the workers that are there](workers-are-places.md). It waits as described here under `acceptUnevenLoad=false`.

**How it showed.** While another query held three of four workers, the fourth did a whole join: load ratios of 3.0 to 4.0. The results were exact.

**Cause.** A stage that had stalled for `placementWaitSeconds` [gave up the bound](counted-load.md#what-is-left), so as not to wait for other jobs. Any stage that had admitted nothing for 20 minutes did so too.

**Fix.** The stage waits, by [one rule](../ARCHITECTURE.md#where-a-task-runs). While a majority of the workers is free, the less loaded of them go up to the bound, so they mostly finish alone.
After a minute without progress the join fails with `WORKERS_BUSY`, which names the new setting `acceptUnevenLoad`. The minute is counted by the clock, but a gap between two offers counts for at most 5 s: a job that waits its turn has not stalled.

- A frozen worker that has another job's task looks busy to Spark's scheduler. So the driver calls the busy executors before it fails, and goes on without those that do not answer within 5 s.
- A job with a whole load of under 200,000 rows and 25 MB so far cannot break the promise, and neither can one on two workers. These still go on after 3 s.
- A waiting stage is cancelled and submitted again only if another job wants its cores, or once to drop its preferred hosts. Each cancellation would make dynamic allocation withdraw its requests.
- A stage whose finished tasks Spark might discard was never cancelled. [There are none now](bug-new-indeterminate-side-waits.md).

A declined attempt now waits four times as long each time that one worker gets the same task again, up to 640 ms. The wait grew by only 5 ms, so a busy machine saw more attempts declined than run, and `SlowListenerTest` failed now and then.

**Test.** Under the fair scheduler, `SharedClusterTest.theBoundIsNotGivenUpForWorkersThatAnotherJobHolds`. Under the default one, `AwaitedWorkersTest`: a join that waits and then keeps the bound, one of an indeterminate side, and frozen workers.
`StagePlacementTest.aStageAlwaysEnds` tries random tasks and losses.

**Cost.** Availability. A join that used to finish unevenly now fails if other jobs hold half of the workers for a minute, or fewer where a stage has very few tasks. The command line waits an hour, since the other jobs are those of its own batch.

**Found by** the review of 0.2.0.
