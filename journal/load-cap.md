# An even load on Spark's own scheduler

**Decision.** Each task prefers one executor, and Spark schedules as it always does. A task that lands on an executor which
it would overload declines to run, and Spark offers it again. Our own stage supervisor and speculative attempts are gone.

**Since then.** Tasks still decline, but by [another rule](rising-cap.md). The listener and the preferred executors that are described here [are gone](counted-load.md).

## The problem

Version 0.1 [pinned tasks](placement.md) with `spark.locality.wait.process=24h`. Spark then keeps a dead executor's tasks for it, so
we had to watch the executors, cancel stages, submit them again and run speculative attempts: a second scheduler, which wrote to Spark's map
output tracker. It covered only the stages that we submitted. When Spark itself reran our map tasks for a query that consumed the
join, their tasks still named the dead executor, and the query hung in 7 of 14 tries. The setting is for the whole application, so
it could stall any other query too. And without it, the load promise did not hold.

## Options

Only the last was built. The others fail on paper.

| | why not, or why |
| --- | --- |
| Keep the setting, and forget preferences once a stage ends | It mends that hang. The advice still stalls other queries, and excluded or decommissioning executors still hold tasks. |
| Preferences only, with Spark's wait of 3 s | No bound. Without one, a real worker took 2.17 times the average on uniform data. |
| Change the application's setting while we submit | Spark reads it again whenever executors come or go, and other queries would see it. |
| A job for each wave of tasks | That is a scheduler, and Spark runs a map stage only as a whole. |
| A result task returns "declined", and we submit it again | A map task has no result in which to say so. |
| **A task throws `TaskKilledException`** | Chosen. Spark queues the task again and counts no failure, in both kinds of stage. |

The earlier entry says that a map task cannot decline. That was wrong: we had thought only of tasks that succeed.

**Who decides.** An executor knows its own load, but cannot tell slow peers, for which it should wait, from dead ones. The driver
knows both, and the drop-in jar has no channel to ask it. But Spark serialises a task's partition at each launch, so the partition
carries the driver's answer as of that moment. Spark's own `UnionPartition` refreshes itself in the same way.

**Why it cannot hang.** The preferred executor never declines. If that one is gone, or has run no task of the stage for 3 s, the task
is urgent, and the least loaded of the executors that do run tasks may take it; if there is none, anyone may. So we need not know *why* an executor
takes no tasks, which Spark does not always tell. The command line waits 60 s, because there a silent worker is busy with
another job of the batch.

## The cap

Simulated on 400 and 1,000 workers with speeds from 0.5 to 1. The aim is a load ratio (the busiest worker's load over the average) of 1.25.

| | `nightly` on 400 | on 1,000 | 30,000 equal keys |
| --- | --- | --- | --- |
| 0.1's fallback workers, without its speculative attempts | 1.10 | 1.16 | 1.05 |
| a cap of 1.25, and the least loaded may always take a task | 1.27 | 1.26 | 1.25 |
| **a cap of 1.15; that exception only for urgent tasks** | 1.21 | 1.19 | 1.15 |

Our first guess was that a cap equal to the aim would meet it. A fast worker always reaches the cap, and the errors of the estimates
come on top. An urgent task has a cap of 1.6, as 0.1's speculative attempts had: one that is speculative, whose executor is away, or that has been
declined for as long as a task takes. The test of the load bound runs with every task urgent and speeds up to 1,000 times apart.

## Jobs side by side

**Wrong guess:** that a declined task delays only its own job. A fault run showed a load ratio of 1.90 in a batch, and a batch of four small joins on
five workers then took 200 s where 0.1 took 19, with a ratio of 2.11. Spark's fair scheduler gives a freed core to the job with the fewest running
tasks, which is the job that has just declined there. With no locality wait, each job sat on cores that the others were waiting for, until the 60 s ran out.

- A batch now uses delay scheduling, with a wait of 3 s that each local launch restarts. A job then passes a core on by itself. In six such batches
  no task was declined, the ratios were at most 1.10, and they took 24 to 32 s on a machine that was far busier.
- The wait can still run out. So a stage that does nothing but decline is submitted again, which loses no work and restarts the wait.
- While the listener bus is behind, only the preferred executor may run a task. This is reasoned: we did not see a lag lift a worker over the cap.

## What it costs

- A declined attempt holds a core for 0.1 to 1 s, and shows in Spark's UI and log as killed.
- The driver learns of launches from the listener bus, a little late. So the cap keeps room for all of an executor's cores to take
  a task at once.
- Spark speculates only on another host, and only if it is set to. A user's application no longer gets speculative attempts unasked.
- Map tasks that Spark reruns after their stage has ended are placed by Spark alone.

The supervisor, our speculative attempts and the fallback workers are in `d87c592`.
