# Steady churn, and barely a majority

**Found by** an independent test of 0.3, which saw a ratio of 2.12 once under churn (H5), and by a reading of the placement (K76).

## Churn did not repeat

One of six machines was killed with its disk every 17 s, and replaced at a new address. Each figure is one run, and all results were exact.

| the replacement starts | 0.3 | now |
| --- | --- | --- |
| at once | 1.29, 1.28 | 1.24, 1.27; 1.29 with notice, 1.29 under dynamic allocation, 1.33 from the command line |
| after 24 s | | 1.33 |
| after 45 s | 1.49 | 1.34 |
| after 60 s | | 1.39 |

In 1,200 simulated jobs under churn, with speeds that differ fourfold and up to three of six absent, the worst was 1.75. The simulation loses no map output.
We changed nothing, and do not know the cause of the 2.12, so it stays listed. With late replacements, 13% to 16% of the executors' time went into declined attempts.

## Barely a majority stays open

If 11 of 21 workers share a job equally, each has 1.91 times the average. One task more than the others breaks the bound unless that task is tiny. We tried finer tasks in the simulation, where the minority leaves after a second:

| tasks for each worker in a stage | 1.33 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| 3 of 5 | 1.79 | 1.75 | 1.75 | 1.69 | 1.69 |
| 6 of 11 | 1.83 | 2.00 | 1.88 | 1.88 | 1.84 |
| 11 of 21 | 2.25 | 2.00 | 2.00 | 1.94 | 1.91 |

To be sure of the bound, each worker needs about as many tasks as the majority has members. For 400 workers that is 80,000 map tasks, each with a block for every bucket.
Mappers are cut before anyone leaves, so every calm job would pay that. We did not build it.

**Test.** `ChangingClusterTest.aBareMajorityKeepsTheBound` is an expected failure.
