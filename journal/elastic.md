# Executors that come late

**Decision.** Where more executors may come, a join is planned for those that its input's size wants. It asks for nothing itself: Spark's dynamic allocation
starts executors for the tasks that wait.

**Since then.** An early executor [waits for the others](bug-r11-workers-that-start-late-or-return.md), for a limited time.

## The problem

A join has a few tasks for each core that it finds at its start. Under dynamic allocation from zero it found none, and counted two. Spark asks for no more
executors than there are tasks, so the join could never grow:

| `uniform` | tasks of `route 1` and `join 1`, planned for 2 cores | for 32 |
| --- | --- | --- |
| 165 MB | 8 and 4 | 96 and 64 |
| 1.7 GB | 8 and 16 | 128 and 64 |

The docs told users to set `spark.evenjoin.cores`.

## The options

They were judged on paper.

| option | |
| --- | --- |
| Ask for executors, and wait for them | Spark's own manager sets the target anew from its tasks, and the wait has no end in a full queue. |
| Plan for `maxExecutors` | It is unlimited by default. |
| A core for every 64 MB | 1.5 TB would want 24,000 cores. If the queue grants 400, the shuffle has billions of tiny blocks. |
| **The square root of the megabytes, and at least 32** | Chosen. A shuffle's blocks grow with the square of the cores, so this keeps their size: 1,200 cores for 1.5 TB. |

The size of a hot key's product is not known when the plan's cores are chosen, hence the least of 32. The same rule plans for `spark.executor.instances` on a cluster that
has granted only some of them.

## What it costs

    harness/elastic nightly --scale 3 --seed 72 --workers 6 --cores 1 --memory 1500m

The cost of a run is the seconds for which it had each executor, over the median of the runs that had all six from the start. The goal was 1.3. Each figure is the median and range of three runs,
all verified, pinned to eight cores of a machine that was otherwise busy.

| executors come | `nightly` | `uniform` | highest load ratio |
| --- | --- | --- | --- |
| all before the join | 1.00 (0.99 to 1.01), in 18 s | 1.00 (0.96 to 1.02), in 16 s | 1.06 |
| as Spark starts them, 4 to 8 s into it | 1.13 (1.12 to 1.17), in 27 s | 1.26 (1.22 to 1.27), in 27 s | 1.12 |
| slowly, 3 to 26 s into it | 0.82 (0.76 to 0.90), in 29 s | 0.99 (0.97 to 1.03), in 28 s | 2.13 |
| as Spark starts them, with the old plan for 2 cores | 1.17 (1.15 to 1.19) | 1.24 (1.19 to 1.37) | 1.25 |

One earlier run of `nightly`, with the seed 71, cost 1.28. We take the extra cost to be the JIT compiler's: an executor that comes early [warms up](start-up.md) before the join's clock starts.
A ratio below 1 is no gain. While few executors are up, their compilers and collectors have the others' cores, which they would not on separate machines.

We had expected the old plan to lose, and on six cores it does not: its eight tasks are enough for them. The gain is only in the first table, and was not timed on a larger cluster.

Two of the three slow runs of `uniform` ended above the load bound, at 2.04 and 2.13, and we blamed the first executor's time alone.

## The early executor

That was only part of it. A stage that began with one executor or none **had no cap at all**, and any other kept the number of workers that it began with. [The driver now counts](rising-cap.md) from the first
task on, and lowers the cap as each executor comes. The same slow arrivals, all verified:

| `uniform` | load ratios |
| --- | --- |
| scale 3, seed 72, four runs | 1.33 to 1.55 |
| scale 2, seed 2612, three runs | 1.20, 1.53, 1.63 |

The join itself has become faster in between, and in four of these runs it ended before the last executor came.

An executor that has done more than two workers' part of the job before the others come still ends above the bound. We found no rule for that which is not worse:

| | why not |
| --- | --- |
| It waits for the executors that the join was planned for | They may never come, and every join in a full queue would then be slower than Spark's own. |
| Those that come too late get no tasks | The job takes longer, with machines idle, only so that they do not count. |
