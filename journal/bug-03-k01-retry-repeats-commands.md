# K1, C5 and C7: a retry repeated what Spark or a table format had committed

**Found by** independent tests of retries. K1 was a known issue.

**How it showed.** The retry of a Delta or Iceberg overwrite removed a later load. `TRUNCATE t; INSERT t FROM staging; TRUNCATE staging` left `t` empty after its retry. The retry of a `saveAsTable` whose folder had been cleaned up replaced the table of a later run.

**Cause.** Only evenjoin's own commit left a record. Every other command ran again.

| option | verdict |
| --- | --- |
| Refuse such commands under a run id. | Most jobs have one. Not built. |
| Repeat a deletion, but first prove that its rows can be made again. | Nothing shows that the job has moved its input files away by hand. Not built. |
| Give them a `RunEntry` and `RunDecision`. | That decision rests on a fence, and on files that are in place while they count. A table format keeps the files that it has removed, and a `DROP` has a name and no folder. Not built. |
| **Record each command after it, in the same `RunRecord`, and leave it out of a retry.** | Chosen. It is a second, smaller decision (`RunCommand`), which we had wanted to avoid. |

No entry is needed before the command. If the driver dies between the two, nobody was told of a success, and the retry is the command's one run. Overwrites that read their own table were refused already.

Leaving everything out was the first guess. It is wrong in four ways, each of which has a test:

- After a skipped `DROP`, the `CREATE`, `ADD PARTITION` or `RENAME` that follows would fail. They are left out too. On Spark 3.5, `saveAsTable` asks the catalog before it has a plan, so `DeferredDrop` hides the table from it.
- A scratch table would show its last rows to a query of its first. So a command runs again if the run has later discarded all its rows there.
- A table that the retry has filled again must be emptied again.
- A job may append without its id, as it must to Delta. After a skipped deletion, those rows would be doubled. They look like a later load, so the command asks.

**Test.** `RetriedCommandsTest`, and three cases of `WriteContract` for Delta and Iceberg. They replace two expected failures.

**Cost.** Under a run id, each such command lists its table or partition twice, and listeners see it twice. Neither was timed.
An insert after a `TRUNCATE` now asks if its retry has another plan, where both ran again. A command that is not recorded, such as Delta's `CLONE` or `ADD COLUMNS`, fails after a skipped `DROP`.

**What is left.** A job that builds a table, renames it and then empties its input asks in its retry, and keeps its rows. An overwrite of a database's table has no folder for a record. A session that repeats one of these commands cannot be told from a loop, so it runs.
