# Tasks that hang

**Problem.** Every rule for a late task compared it with finished peers, and allowed one copy. A stage of one task had no peer ([H1](bug-03-h01-one-hung-disk.md)), and a copy could hang too ([H2](bug-03-h02-task-and-copy-hang.md)).
The join then waited without end, and without an error. Two more bugs came from the test of progress: it counted [attempts that had been cancelled](bug-03-h04-silent-workers-stall-a-streamed-join.md),
and took [the join's own hanging tasks for another job's](bug-03-h03-paused-worker-breaks-the-bound.md).

**Decision.** The driver cannot tell a hang from slow work, so it does only what is harmless for both. After `HangWait`, another machine runs the work too, while the first attempt goes on. The wait doubles with each copy.
Both stage loops call `StageRunner.passOverStuckWorkers`, which asks for those copies, tells the pool which executors are silent or hang, and fails the join once most of them have moved no row for an hour.

| option | |
| --- | --- |
| Lifting the exclusions of `OverdueTasks` | The first plan, and not enough. Spark's queue itself starts a speculative attempt only beside exactly one other, and never on a host that has had one. A host that once declined the task is barred too. |
| Cancelling the stage and submitting it again, with a doubling wait | Not built. It kills work that is only slow: a task of 100 s would end after 20 + 40 + 80 + 100 s. |
| A second job for the unfinished tasks | Not built. Two jobs share one map stage, so it would cover only result stages. |
| A probe of the result's disk in each executor | Not built. It needs the plugin, and misses one bad sector or a hung read. |
| **A speculative attempt, with Spark's count and list of the task's attempts adjusted** (`HungTasks`) | Chosen. Spark still picks the winner and kills the losers. The count is recomputed at every look, so it cannot drift. |
| Several copies of a unit in the ledger | Not built. The rule for whose files count would need a cover of units by attempts. |
| **Giving up a backup that hangs** | Chosen. The ledger already frees a failed backup's units. It is given up only while some executor is not late, and each successor gets twice the time. |
| A deadline for each stage | Not built. One gzip file or one slow UDF may rightly take hours. The deadline counts only time in which no row moves, and only if half of the executors are in it. |

The wait of 20 s keeps the documented 25 s for a hung disk. It is 15 times as long where half of the executors are late, since that is how the first tasks of any large stage look.
It is also 15 times as long for Spark's operators, which may call a paid service or query a database, and which were never repeated before.

## Measured

Five executors of two cores, from SQL without the plugin, joined 2 million rows. A preloaded library blocked their writes from the start. Each figure is one run on a busy machine.
Every result was exact, also after the hung tasks had woken. We did not time a calm job against 0.3.0.

| what hangs | seconds | load ratio |
| --- | --- | --- |
| nothing, in the first job | 8 | 1.31 |
| the result's disk on two machines, in a streamed join | 23 | 1.75 |
| the same in a shuffled join | 4 | 1.59 |
| the shuffle's disk on two machines | 30 | 1.68 |
| the result's disk on all five, with `hangSeconds=1` | `TASKS_HUNG` after 197 | |

## What went wrong

- **The third attempt never started.** We asked for a copy unless the task was in Spark's list of speculatable tasks. Spark leaves a launched task in that list, and takes it out only of a set that guards the list. `HungWorkersTest` timed out.
- **One frozen executor cost 36 s, and not 13.** Once attempts on silent executors no longer counted as running, `SilentWorkers` no longer saw that the stage was waiting for them, and did not submit it again.
  The new copies hid that, 20 s later, so the script passed. Only its times showed it. `StagePlacement.awaitsResults` now answers that question.

## What is left

- Stages that Spark runs by itself, and the fetch of a broadcast, were left out. [A later entry](query-watch.md) covers them.
- If no healthy worker can copy a unit within the bound, a stage of claims waits for the limit of a stall, which is 123 s.
- An executor with free cores on a hung machine gets tasks in every stage, and each stage pays the wait again.
- A copy of a task that does not claim units needs another host. Executors that share one address cannot stand in for each other.
