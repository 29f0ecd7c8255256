# The bound by available time cannot hold if fast workers leave

**Found by** `ChangingClusterTest`: 37 of 150 simulated jobs miss it, by up to 5.75 (K73, K93). It stays open.

**Cause.** A worker's share is its time over all workers' time. If a slow worker is left alone, its long time shrinks the shares of those that have gone.

**What we tried.** In the simulation, a worker declined any task that would put it above 1.7 times the pace of the slowest one that was there. The rule was given the true speeds, which a real one would have to estimate.

| when workers are paced | misses of 150 | the worst | six workers, one at a tenth of the speed | if the five fast ones leave at 48 s: by time, plain |
| --- | --- | --- | --- | --- |
| never, as now | 37 | 5.75 | 120 s | 5.28, 3.50 |
| once any worker is absent | 28 | 5.51 | 120 s | 5.28, 3.50 |
| always | 0 | 1.67 | 510 s | 1.61, 5.50 |

**Why no rule can do it.** The last two columns are the same job until 48 s, so a rule must treat them alike. To keep the bound in the second, it must hold five workers to the pace of one in the first.
One slow worker then makes an 80 s job take 510 s, where twice the time plus 60 s is promised. It also makes the plain ratio worse, which is the promise itself. So we kept the present rule.

**What does hold.** In all 150 cases, each worker is within 1.69 times either its share by time or the plain average. Those that miss the first have done no more than their part of the job.

**Tests.** `ChangingClusterTest.aWorkerThatMissesItThenIsWithinThePlainBound`. `andIfTheOneThatStaysBehindHasAnySpeed` is still an expected failure.
