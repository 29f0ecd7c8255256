# A silent worker, without the plugin

**Problem.** Without the plugin for quick recovery, a machine that stopped answering held a join for about nine minutes. Spark removed its executor after 98 s, but each fetch from it still made four attempts of 120 s.
Copies of overdue units did not help, since they need the same blocks.

| option | |
| --- | --- |
| A timer around each fetch, which reports a fetch failure | Not built. Spark would then discard that executor's output of all jobs, and [one that cannot be repeated would fail](check-large-jobs.md) where Spark alone waits. |
| Shorter timeouts for Spark's fetches | Not possible from a session. They are read as an executor starts, and hold for all jobs. |
| **The driver calls each executor, and forgets only the join's own blocks on one that is silent** | Chosen, under `spark.evenjoin.silenceSeconds`. It then cancels the stage, which ends the fetches, and submits it again, as it does after a stall. No task's code changes. |

`Silences` has the rule, and `SilentWorkers` acts on it. The cancelled tasks lose their open files, so a mere pause must not set it off too easily. The wait is a tenth of the join's time so far, up to a minute,
and at least the setting, which doubles each time that blocks are forgotten. If most executors do not answer, nothing is done.

## What is left

- It knows only what the driver can reach. A worker that is cut from other workers alone needs the plugin.
- It does not cover Spark's own shuffles under a computed side, the lower join of a chain, the pieces of a streamed join's table, or the tasks in which Spark's operators read a join.
- The statement returns at once, but `spark.stop()` may then wait two minutes for Spark's cleaner, which is asking the silent executor to drop a broadcast.
