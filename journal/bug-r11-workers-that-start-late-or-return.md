# R11: workers that started late or returned broke the load bound

**Overtaken in part.** By default, a join now [goes on with the workers that are there](workers-are-places.md). It waits as described here under `acceptUnevenLoad=false`.

**How it showed.** Load ratios of 2.1 to 3.6 when one executor was there before the others, or when all workers restarted and a majority came back first (seeds 773002 and 774005). The results were exact.

**Cause.** The plan was for the workers that were there at the start, the cap averaged over those that were live, and the report over those that were up throughout. Map tasks that ran again had no cap.

**Fix.** The average is over all the workers that the job has had, idle and lost ones included, as Spark's event log has them. The plan and the cap also count those that are expected: as many as the application has
asked for or has had at once, or as the command line found at the master. [The rule](../ARCHITECTURE.md#where-a-task-runs) then makes an early worker wait at its cap, and places map tasks that run again.

- The wait for missing workers ends after `timeoutSeconds` without progress, or half of it if a majority is there. The join then goes on, and later joins of the application do not wait for those executors again.
- Under dynamic allocation without `maxExecutors` the cluster may have no more, so the wait is 10 s. Spark asks for no more cores than there are tasks, so a stage of few tasks waits only 3 s.
- While under three quarters of the workers are available, a stage has eight tasks for each core. With two, one of three survivors of five would take four tasks of ten, which is twice the average.

The report's figure can now be lower or higher than before. It is lower where returning workers did the work of slow ones: 1.5 for 2.25. It is higher where a minority was lost or came late: three of five have at least 1.67, where it said 1.0.

**What no placement can keep.** The job's warning says how many workers came late or were lost.

- If half of the workers or more are lost for good, the rest have at least twice the average.
- Workers that nothing has announced may come at any time. A standalone application that names no number of executors or cores, and has one worker, cannot know of three more. If they come after it has done half of the job, it has twice the average of four,
  whatever happens next. Only waiting in every join, or doing finished work again, would avoid that. To have them awaited, set `spark.executor.instances`.
  The review's case of one early executor at default settings is of this kind, and still gives 2.05 to 2.2. In a run of 2.2, the first worker had scanned all 2,000,000 rows and begun 4 of the 16 joining tasks before a second
  executor had registered. That was 2,750,000 of 5,000,000 rows, and it got no task afterwards.

**Test.** `AwaitedWorkersTest`, on real executors: late ones, ones that never come, and reruns. `StagePlacementTest.noWorkerGetsTwiceTheAverageWhileOthersAreAway` and `aMajorityFinishesWithinTheBoundWithoutWaiting`;
`WorkerLoadsTest.workersThatComeJustBeforeTheEndCountAndAreNamedAsTheCause`; `TaskPackerTest.threeWorkersOfFiveCanShareSmallTasksWithinTheBound`.
`StagePlacementTest.theBoundHoldsWhenUnannouncedWorkersComeLate` shows the second limit, as an expected failure.

**Cost.** Time. An application that has asked for over twice the executors that it gets waits once for a minute, and so does one that loses most of them. A stage that runs on barely a majority writes four times as many files.

**Found by** the review of 0.2.0.
