# The harness counted a spare machine as a worker

**Found by** CI, where the fault run of `CHURN` failed `EVEN_LOAD` with a ratio of 2.04. The two executors had 1,381,172 and 648,370 rows.

**Cause.** `CHURN` gives the application one executor fewer than there are machines, so two of three. Since [K94](bug-03-k94-weak-checks-of-the-harness.md), the check averages over all machines
if only a minority of them was struck. It thus held each of two executors to two thirds of the job, which is 1.33 times their average. That is not promised, and a replacement
[counts as the same worker](../docs/load-and-faults.md#even-load).

Four repeats of the run's first two episodes show both ways to fail. All results were exact.

| the killed machine | the busier executor's share | the old check |
| --- | --- | --- |
| was the spare one, so no executor was lost | 51%, 53%, 60% | passes, until the share is above 67% |
| had one of the two executors. The replacement came 2.7 s after the loss, and 1 s before the end. | 100% | fails with 3.00 |

**Why the join is unchanged.** We considered counting a replacement as one more worker in the cap. That helps in neither row: in the first there is no replacement, and in the second it comes too late.
Only a wait for the lost executor would do. One of two is half of the workers, and for those the join [goes on by design](workers-are-places.md).

**Fix.** The check averages over the executors that the application may have at once. With two it can never fail, so CI also runs `CHURN` on four machines.
There, each of three executors is held to the same two thirds. Four such runs had ratios of 1.06 to 1.51. The old run keeps its seed, faults and other checks.

**Tests.** `StatementChecksTest.averagesOverTheExecutorsThatTheApplicationMayHaveAtOnce` and `acceptsTheOneSurvivorOfTwoExecutorsDoingEverything` both failed before.

**What is left.** Spark chooses which machine stays spare. In six of those eight runs the first kill hit that one, and a job this short has ended before the second.
