# K1: a retry lost rows by a command that Spark or a table format commits

**Found by** independent tests of retries. [The first attempt](bug-03-k01-retry-repeats-commands.md) skipped such commands, and was undone.

**How it showed.** The retry of a Delta overwrite removed a later load. That of `TRUNCATE t; INSERT t FROM staging; TRUNCATE staging` left `t` empty, and that of a backup step copied the new rows.

**Cause.** Those commands left no record, and the check of a write's input came only after its table was emptied.

**Fix.** `RunCommand` never skips, so a mistake in it costs an error or leaves the old bug. A command notes its files, the partitions that it has replaced and the folders that it has read.
Its retry fails first if another writer's file lies in those partitions, or if the run has since changed an input of the rows that would go.

| question | chosen, and why |
| --- | --- |
| Which command of the first try is this? | It does not matter. Notes are compared by partition, so no digest can be unstable. |
| How are a table format's later loads found? | In its log, from the noted position. That reads no list of all files, and leaves compactions out. |
| Is the next commit taken for the command's own? | No, since parallel runs would swap theirs. An operator above the command notes it afterwards. |
| What orders statements on different tables? | The driver's clock. |

**Wrong guesses.** An independent test of the fix found these, and each is mended.

- Any command of the retry on an input counted as filling it again, even one that deleted nothing, and so did a stage that was filled from an emptied input.
- Delta's own `TRUNCATE`, and a partition column in another case, were not seen.
- A later task's first `DROP`, a table that was renamed into place, and the files of a driver that died before its note all stopped a sound job.
- The record kept Iceberg's Hadoop catalog from dropping a namespace.

**Cost.** About 700 lines. Under a run id, such a command lists its partitions before and after it runs, and writes two small files. A dynamic overwrite of a plain folder lists the whole folder. None of that was timed.

**Tests.** In `RetriedJobTest`, `aRetryThatCannotFillItsTableAgainDoesNotEmptyIt` and the three tests after it. In `WriteContract`, the two tests `aRunIdStopsTheRetry...`.

## What is left

[The manual](../docs/recovery.md#commands-that-run-again) lists what is not checked.

- A job that also writes a table without its id turns the check of that table off. Noting those writes' files would close that; there was no time.
- Within one session, the check would stop a loop that empties a table which another program fills.
- A driver that dies in such a command also turns the check of its table off, since its files are not noted.
- Independent tests saw a retry empty its target after the job had renamed its Delta input, and in a statement with several inserts into Hive SerDe tables. Neither is fixed.
- The rows of a `DELETE`, or of a filter on other columns, cannot be told from files. For the same reason, a job that deletes old rows of its input is asked needlessly.
