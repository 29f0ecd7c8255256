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

## Measured

Six executors of one core, with work that is paced by sleeping, from SQL, with a wait of 10 s and `spark.evenjoin.speculation`. Without faults the job took 69 to 87 s, as the machine's load varied. All results were exact.

| one machine | seconds |
| --- | --- |
| silent from 5 s into `join 1`, before | stopped by hand after about 210, with no task finished since second 52 |
| the same, now | 105, 95, and 123 with three runnable threads for each core |
| silent from 28 s into `join 1` | 99 |
| silent from 5 s into `route 1` | 91 |
| paused for 13 s in `join 1`, so that it woke after its blocks had been forgotten | 87 |

In the run of 105 s, the stage was cancelled 11 s after the machine fell silent, and its ten mappers ran again in 3.5 s. The rest of the cost is a sixth of the cores.

## What an independent check found

- **A pause made a join start over.** One side had random keys, and executors paused for longer than the wait. Their part of the side was computed again and differed, in two jobs of two. Spark alone would have waited.
  Each new attempt begins with the shortest wait, so by reading, ten such pauses fail the job. A join with a side that Spark computes is now left out, and waits as Spark does. Test: `ClaimsTest.aPauseDoesNotMakeSparkComputeASideAgain`.
- **Attempts that had lost hid a stall.** Two executors of five froze in `route 1`. Their four tasks ran again elsewhere, and then no live worker had room for the last task. It was declined for 36 s, until the two woke.
  The stage looks for a stall only once the attempts that it last saw have ended, and the frozen ones never did. An attempt whose task has succeeded now counts as ended. Test: `RunningAttemptsTest`.

## What is left

- It knows only what the driver can reach. A worker that is cut from other workers alone needs the plugin.
- It does not cover a join with a computed side, the lower join of a chain, the pieces of a streamed join's table, or the tasks in which Spark's operators read a join.
- The statement returns at once, but `spark.stop()` may then wait two minutes for Spark's cleaner, which is asking the silent executor to drop a broadcast.
