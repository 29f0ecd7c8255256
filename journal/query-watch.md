# One watch over all stages of a query

**Problem.** Copies of hung tasks and the passing over of silent executors lived in the loops that wait for the join's own stages. Spark runs many stages while no such loop does:
the shuffles of an adaptive plan, broadcasts, subqueries, and all that follows the join. A hung disk stopped those for good ([H1](bug-03-h01-sparks-own-stages.md)), and a frozen executor for about nine minutes ([K51](bug-03-k51-silent-executor-in-other-stages.md)).

| option | |
| --- | --- |
| A loop around each call into Spark | Not built. The shuffles of an adaptive plan run before any operator of ours exists, and `collect` never calls us. |
| A thread for each write | Not built. It misses every query that is not written. |
| Turning `spark.speculation` on | Not possible from a session. It also needs finished peers, and repeats a JDBC write. |
| Thread dumps, to tell a hung disk from slow work | Not built. A slow disk shows the same stack. |
| **One thread of the driver, which reads the scheduler's running stages twice a second** (`QueryWatch`) | Chosen. |

**The test of progress** is for how long an attempt has moved no row, by the metrics in its executor's heartbeats (`AttemptProgress`). Copies, restarts and the deadline all use it.
The join's own loops keep their rules, since they must also tell the placement who is stuck.

**What may be repeated** follows from the stage and from the analysed plan (`WatchedStage`, `RunningQuery`).

- Only map tasks, tasks that send rows to the driver, and tasks of a staged write get copies. A second attempt of any other last stage could double its rows in a database.
- A plan of files and built-in functions has no effects, so its tasks get a copy after 20 s. Any other keeps the five minutes.
- A pause must not fail a query that Spark would finish. So blocks of a silent executor are forgotten only if they come out the same again, or if the write can start over. Otherwise the fetches are ended once Spark has removed the executor, when the blocks are lost anyway.
- The deadline is 15 hours. A merge join can test the pairs of one key for hours without changing any metric, and work that is merely slow must finish.

## Measured

Three executors of two cores shared three real cores, from SQL at default settings and without the plugin. One machine had the fault. Each figure is one run, and every result was exact.

| the fault | the query | seconds |
| --- | --- | --- |
| none, in the application's first query | a side with `GROUP BY` | 26 |
| a hung shuffle disk from the start | the same | 38 |
| frozen after the first `profile`, which made the write start over | the same | 37 |
| frozen after `route 1` | the same | 39 |
| frozen after the lower join's `route 1` | a chain of two joins | 28 |
| frozen after `route 1` | an aggregate after the join | 33 |
| a hung shuffle disk after `route 1` | a window after the join | 32 |

## What went wrong

- **No stage that collects rows was recognised.** We looked for the name `mapPartitionsInternal`, but Spark 4.3 names that RDD after the plan's last operator. Three tests timed out.
- **Killing a blocked attempt is not enough**, by reading. Its task keeps the epoch of its stage, so the next attempt would use the executor's cached locations again. `RunningStage.restart` raises that epoch.

## What is left

- A hung task of a JDBC write, of `foreach` or of a write that Spark commits ends only at the deadline. So does any hung task under a local master.
- A cut between two workers is invisible to the driver, and needs the plugin.
- Each new stage gives tasks to the free cores of a hung or frozen executor, and pays [a tenth of the wait](bug-04-hung-machine-in-each-stage.md) again.
