# Workers are places, and a join does not wait for absent ones

**Problem.** To keep the plain load bound, a join waited for executors that were missing or busy, and then went on or failed. Most clusters are shared or elastic, so that rule hurt without any fault.
With four executors and one more every 40 s, a job took 271 s where stock Spark took 107. Beside a query that held three of six executors it failed with `WORKERS_BUSY`. Three of six that left with notice failed the command line.
A replacement at a new address counted as one more worker, so steady churn lowered the survivors' cap and ended at ratios of 2.1 to 2.4.

**The rule** is in [ARCHITECTURE.md](../ARCHITECTURE.md#where-a-task-runs). The old one remains under `acceptUnevenLoad=false`.

## Choices

The options that were not chosen were reasoned about, and not built.

| question | chosen | not chosen |
| --- | --- | --- |
| When does time replace the plain average? | When no majority has been there throughout, and workers of equal speed would end at twice the average or more. That is just when only idling could keep the bound. | Whenever most workers were there for a part only. That is true of every job whose executors start a second apart, and of one whose machines all restart, and both can keep the plain bound. |
| What is a share by time before the job has ended? | A forecast: what is done is divided by the times so far, and the rest equally among those that are there. | The times so far. A newcomer would have no room for its first task. |
| How is a held executor recognised? | From the scheduler: it has no free core, and no attempt of this join. | From a stall of 3 s, as before. A stall begins only when the join's last running task ends, and free cores idle until then. |
| Do executors count that are down or held from the start? | Not in the report. The cap leaves room for them while they are a minority, but no task waits for them. | Ignoring them. With three of five up, a fast worker could take 1.7 / 3 of the job, which is 2.8 times the average if the other two turn up at the end. |
| Does a newcomer inherit the place of one that is lost later? | Only on the same host, as before. | On any host. Two workers that had worked side by side would become one with twice the load, through no fault of placement. |
| Do the jobs of one batch wait for each other's workers? | Yes: the command line sets `placementWaitSeconds`. They are one client's work on a cluster without faults, and a declined core goes to a sibling. | Treating siblings as other jobs. Four writes at once on four executors ended at 2.39 that way. |

## Measured

Six executors of one core on loopback, with work that is paced by sleeping. Each figure is one run on a crowded machine, and the runs were not alternated, so a few seconds mean nothing. All results were exact. "Before" is from the report of the bug.

| case | before | SQL | command line | stock Spark |
| --- | --- | --- | --- | --- |
| six executors of at most 20 | all idle for a minute | 87 s | 92 s | 85 s |
| four, and one more every 40 s | 271 s | 104 s, 100 s | 91 s | 95 s |
| three held by another query | failed after 66 s | 12 s | | 33 s, on cold executors |
| three killed | all idle for 61 s | 148 s, 145 s | | 144 s |
| three leave with notice | the command line failed | 136 s | 118 s | 142 s |
| all replaced, one every 17 s | ratios of 2.1 to 2.4 | 133 s at 1.38, 141 s at 1.35 | 123 s at 1.37 | failed after 111 s |
| the same, with notice | | | 115 s at 1.34 | failed after 105 s |

With three killed, the plain ratio was 2.09 and that by time 1.16. Under churn they were 1.35 and 1.36. Spark's event log gave the same four figures, and each worker's time within about a second.
The log does not record a notice. Counting such an executor until its removal gave 1.37 by time, where the report, which counts it until its last task ends, had 1.15.

Two older scripts that passed now fail, because they demand the wait: a join with three of four executors held throughout (1 worker in the report, and 4.0 over all executors), and one whose other three executors come during its last stage (2.5).

## Tests

`ChangingClusterTest` runs the real placement and stall timers against a simulated clock. In 150 random cases a minority is down or held and speeds differ thirtyfold, and the plain bound holds. In 150 more most workers come late or leave early, and the bound by time holds.
`AwaitedWorkersTest` has real executors that are held, never come, or give notice. The fault harness has the scenarios `FEWER_THAN_ASKED`, `BESIDE_A_LONG_JOB`, `MOST_LEAVE` and `CHURN`, and the check `GOES_ON`.
At first `BESIDE_A_LONG_JOB` passed under the old rule too: its holding job used a class that the executors lack, and died at once. `CHURN` passes under both rules, so only the simulation and `WorkerLoadsTest` guard the count of workers.
The tests of the old rule keep their assertions under `acceptUnevenLoad=false`.

## What a second look found

Where a minority was away, the simulation had eight tasks for each worker, or a number that the workers divide. Real stages have about two for each core. All three bugs are fixed, and each has a test that failed before.

| bug | seen | fix |
| --- | --- | --- |
| A task that fitted on no worker still waited for executors that were down or held from the start. Nothing gave them up, so the stall lasted until the last limit, twice `placementWaitSeconds`. | With two tasks a worker, all stood idle for 123 s in 86 of 200 cases. With the command line's settings, it was two hours in 11 of 20. On three real executors, of which one was held, a join took 130 s, and 4 s after the fix. | They are awaited only when lost workers are. |
| A vacant place was merged with any executor of its host that had come after the start, even an older one. Under dynamic allocation that is all of them. One that was held from the start inherited a place too. | Of four executors, two idle ones left, and a ratio of 4 was reported as 2. | A successor must have come after its predecessor came, and after that one last finished a task. |
| Workers whose tasks of this join had run for 40 minutes were given up, as if another job held them. | A fast worker took 2.67 times the average, without a fault. | They are awaited, as before the new rule. |

Under `acceptUnevenLoad=false`, the wait of 10 s for executors that were asked for without a limit had also been halved for a minority. It is 10 s again.

After the fixes, 2,440 simulated jobs had no standstill of over 1.8 s. In the 2,040 of them in which a minority was down or held, or all restarted in turn, the ratio was 1.66 at most. Their tasks were equal.

| four real executors | the report: plain, by time | Spark's event log |
| --- | --- | --- |
| one is replaced at another address | 1.35, 1.27 | 1.35, 1.27 |
| one is paused for 25 s | 1.39, 1.39 | 1.39, 1.39 |
| three leave with notice | 1.92, 1.25 | 1.92, and 1.85 if their time runs until Spark removed them. The report ends it 23 s sooner, as they took no more tasks. |
| three come late | 2.20, 1.27 | 2.20; the times were not compared |
| three are held throughout | 1.00, 1.00, with one worker | the same rows, which make 4.00 over all four executors |

**Are the changed tests as strict?** Their assertions and limits are the same, but those that moved to `acceptUnevenLoad=false` no longer test the default. That hid the first bug, so the random stages of `StagePlacementTest` now run under the default too.
One unchanged test of `SharedClusterTest` no longer counted its held executors, and so had nothing to stall for; it now names a wait. Nothing tests the load of four writes at once under the default.
With three workers, `EVEN_LOAD` cannot fail in any of the four new scenarios: it averages over the executors that were neither struck nor held, and skips dynamic allocation.

## What is left

- **A wrong guess:** that the bound by time could always be held. With speeds that differ tenfold, 37 of 150 simulated cases missed it, by up to 5.75. In all of them workers had left. A slow survivor's long time alone shrinks the shares
  of those that are gone, and only holding everyone to the slowest worker's pace could prevent that. The test that passes gives the survivor the highest speed, and the one with any speed is an expected failure. The report shows such a miss.
- A share by time treats all rows alike, but a product's rows are far cheaper than routed ones. A worker that is there only for a quick stage may exceed its share with its first task.
- Joins of several clients that share executors under the fair scheduler no longer keep the plain bound by default. `placementWaitSeconds` brings that back.
- An executor that leaves without finishing a task since a newcomer came to its host is taken for that one's predecessor, although the two may have been up together.
- An executor with one free core of eight is there. Others may be held back for it, as for a slow one.
- An executor that looks free but gets no task, because Spark bars it from the stage, is still awaited for up to 30 or 60 s if the others have no room.
