# The harness counted a spare machine as a worker

**Found by** CI, where the fault run of `CHURN` failed `EVEN_LOAD` with a ratio of 2.04. The two executors had 1,381,172 and 648,370 rows.

**Cause.** `CHURN` gives the application one executor fewer than there are machines, so two of three. Since [K94](bug-03-k94-weak-checks-of-the-harness.md), the check averages over all machines
if only a minority of them was struck. It thus held each of two executors to two thirds of the job, which is 1.33 times their average. That is not promised, and a replacement
[counts as the same worker](../docs/load-and-faults.md#even-load).

We repeated the run's first two episodes four times, and one failed. All results were exact. CI's output does not show which of these cases it met.

| the killed machine | the busier executor's share | the old check |
| --- | --- | --- |
| was the spare one, so no executor was lost | 51%, 53%, 60% | passed, and would fail above 67% |
| had one of the two executors. The replacement came 2.7 s after the loss, and 1 s before the last task ended. | 100% | failed with 3.00 |

**Why the join is unchanged.** We considered counting a replacement as one more worker in the cap. That helps in neither row: in the first there is no replacement, and in the second it comes too late.
Only a wait for the lost executor would do. One of two is half of the workers, and for those the join [goes on by design](workers-are-places.md).

**Fix.** The check averages over the executors that the application may have at once. With two it can never fail, so CI runs the same statement on four machines as well.
There, each of three executors is held to two thirds of the rows. In four such runs, of which two lost an executor, the busiest had 44% to 54%. The old run keeps its seed, faults and other checks.

An independent review found the first version weaker than the old check in two ways, and both are mended. It took a killed spare machine for a lost worker, which excused uneven bytes. And its new run had drawn another statement.

**Tests.** In `StatementChecksTest`, `averagesOverTheExecutorsThatTheApplicationMayHaveAtOnce` and `acceptsTheOneSurvivorOfTwoExecutorsDoingEverything` failed before,
and `theLossOfASpareMachineExcusesNothing` failed with the first version.

**What is left.** Spark chooses which machine stays spare, so the first kill often costs no executor. Once two of the three are killed during a statement, its load is not judged.
A second review found two more gaps by reading. Once one of three executors is lost, the compressed bytes are averaged over two and cannot fail, as in CI's other runs; on four machines the old check averaged over three.
And from five machines on, a killed spare that later hosts a replacement counts as lost.
