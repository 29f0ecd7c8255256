# Workers claim units

**Problem.** A join stage had about two tasks for each core, each with a fixed list of units. A fifth to a third of the cores' time was idle on twelve machines. An executor that came later got little,
a slow one held the stage up for a whole task, and other jobs waited for a whole task too. The load cap could refuse work only by ending an attempt as killed.

**The rule** is in `StageClaims` and `UnitLedger`. A task of a write starts without work, and asks the driver for one unit after another. `spark.evenjoin.claimUnits` chooses between the two designs.

## Choices

The options that were not chosen were reasoned about, and not built.

| question | chosen | not chosen |
| --- | --- | --- |
| How many tasks has a stage? | One for each core, and another Spark job whenever a core has none. | One job with a task for each unit. Hundreds of thousands would run empty at the end, or every stage would be cancelled. |
| What does a task do on a worker at its cap? | It keeps the core and asks again, unless another job wants it. | Ending. Spark would start the next task on the same core. |
| When do files count? | When Spark accepts the task's result, if the attempt still owns all its units. | Sending results over our own call. Spark merges the accumulators that count errors only for the attempt that it accepts. |
| A second attempt of a running task | It waits without units. | Letting it end empty. It would win the task, and the first one's file would be lost. |
| A slow attempt | All units of its file are copied. The copies count only once all are finished. | Letting the first copy that finishes win. A small unit would undo a large one that is nearly done. |
| Yielding a core | Only when the scheduler's policy owes one to another job, and only after 3 s. Each time costs one file. | Ending every task after some seconds, which makes small files. Keeping a file open between tasks, whose memory nobody would be charged for. |
| A unit that always fails | After its second failure it stays with that task, whose four attempts then end the stage. | Returning it each time. It would destroy one file on every core. |
| Map tasks | They keep their splits and are declined as before. Under a foreign shuffle manager the third attempt was parked until the stage was submitted again; [now it gives its number back](remote-shuffle.md). | Claiming splits: a rerun must find its split by its number. Removing declined attempts from the scheduler's lists: the jar only reads the scheduler. |

## Measured

Executors of one core on loopback, on a machine with one to two runnable threads for each core. The first five cases are paced by sleeping. Each figure is one run. All results that a script checks were exact.
Figures marked * are from the report of the bug or [the earlier entry](workers-are-places.md), and were not run again.

| case | fixed lists | claims | claims, and more buckets |
| --- | --- | --- | --- |
| one of six at a tenth of its speed | 207 s, last stage 167 s | 84 s, 45 s | |
| two executors, then six: idle in the last stage | 30%* | 31%, 124 s | 1%, 103 s |
| all six replaced, one every 17 s | 144 s at a load ratio of 1.41 | | 155 s at 1.30, 135 s at 1.31 |
| three of six held by another query | 12 s* | | 5 s; Spark's join took 17 |
| the slowest small query beside a large join | 17.5 s* | | 6.7 s, median 0.6; beside Spark's join 1.2 and 0.4 |
| four writes at once on four executors: the worst ratio, three times in turn | 2.39, 2.70, 2.40 | 1.51, 1.50, 1.50 | |
| the slowest of those writes | 12, 7, 7 s | 9, 8, 9 s | |
| `enrichment` as a full join on `local[6]`, four times in turn: idle in `join 1` | 5, 8, 9, 13% | 7, 9, 4, 8% | |
| its result files | 12 | 6 | |

Claims are better beside a slow worker, newcomers and other jobs. Under churn and on one machine, the difference is within the noise. Four writes at once pay a second or two for their even load.

In `StageClaimsTest`, 32,000 simulated cores made 304,000 claims in 5.7 s of one thread, the simulation included, and were 7% idle. Its 400 random stages lose and repeat replies, and have zombies and twins.

## Wrong guesses

- **Claims alone would use newcomers.** A plan for two cores has eight buckets, and six cores were as idle as before. A cluster needs eight for each core and at least 128, as far as its blocks stay large.
- **Every task that is submitted will claim.** One that starts on a frozen executor never does, and the last units would have waited for it. After 2 s it no longer counts.
- **A core that was given up is seen at once.** The scheduler is read five times a second, and in the simulation one debt ended several tasks.
- **Every wait at the cap is a stall.** A backup that had no room for its next copy waited unnoticed. With one of three workers hung, 3 of 1,000 simulated stages never ended, since both others were such backups.
  That wait now counts, so the cap is lifted after about two minutes, and all 1,000 end. Lifting it at once would break the bound for a worker that is only slow.

## Tests that changed

Three tests watched for a declined attempt, or for a stage that runs twice, and claims have neither. They keep their assertions under fixed lists. Two also run under claims, with the same limits on load and repeated pairs,
and `ClaimsTest` has a counterpart of the third. `UnevenLoadTest` plans for eight cores on two and measures tasks. It is unchanged: a join that is planned for twice its cores or more now keeps its tasks that short.
That rule shortened the tasks of `ClaimsTest` too, so that its faults no longer struck a task with finished units; it now plans for five cores in place of twelve.

## What is left

- **Route stages were 10 to 25% idle** on that one machine, and a small query still waits for a whole scan task, which is the 6.7 s above. Smaller last splits would help both.
- A slow mapper runs again only under `spark.speculation`. That will matter more once mappers write padded rows.
- Lazy and aggregated joins keep their lists.
- An executor that routes both tables alone, before three more come, ends at 2.3 times the plain average. It has 1.6 before they start, so only idling could keep the bound.
- A unit has one copy at most. If both attempts hang, the stage waits until Spark gives one up.
- A backup that finishes just after the slow attempt, or just before its last sibling loses, is a success in Spark's event log but no load in the report.
- A task that waits at the cap looks like a running one in that log, so the fault harness's `GOES_ON` does not see such a wait.
