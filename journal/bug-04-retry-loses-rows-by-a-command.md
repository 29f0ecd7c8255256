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

## A second round

Independent tests of retries, a recorder of random programs and our own sweep of 21 jobs on four kinds of table found these. The check still never skips a command. The tests are in `RetriedJobTest`, or for names that begin with `aRunId` in `WriteContract`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A statement with several inserts emptied its tables. | Spark 4 runs them as one union, which is no command. | Each insert is checked and noted. | `eachInsertOfAStatementIsChecked` |
| An overwrite emptied its target after its Delta input was renamed. | Only the rename of a table of files was noted. | So is that of a table format. | `aRunIdStopsTheRetryOfAnOverwriteWhoseInputWasRenamed` |
| One append without the id turned the check off. | Its files were unknown. | It is noted for the session's run on that table, if there is just one. | `aWriteWithoutTheIdHidesNoLaterLoad` |
| A session's repeat of an overwrite removed a later load. | Only other tries' notes counted. | A note has its statement's identity, and the same statement is checked against it. | `norDoesOneThatItsSessionRepeats` |
| A retry dropped one day of a write of two, and then refused to write it. | The check assumed that the write would run again. | The drop is refused first. | `aRetryDoesNotDropOnePartitionOfAWriteOfSeveral` |
| A job that added one row to its input lost all the others. | Any write counted as filling the input again. | A deletion of the whole input notes whether it has removed files that were not the run's. | `aRetryThatCannotFillItsTableAgainDoesNotEmptyIt`, `aRunIdStopsTheRetryOfAnOverwriteWhoseInputItFillsOnlyInPart` |
| An overwrite emptied the table that the first try had created. | Only an earlier removal made it a retry. | An earlier write from the same folders does too. | `aRunIdStopsAnOverwriteOfTheTableThatItsFirstTry...` |
| A job that builds a Delta or Hive table and renames it into place swapped in an empty one. | Its notes lay under the old name. | A try knows a note by its files, on whichever table it has seen it. | `aRetryDoesNotDropWhatItHasRenamedIntoPlace...` |
| `TRUNCATE` and an insert with `IF NOT EXISTS` left the partition empty, and succeeded. | The partition stays listed. | The insert fails, and says to drop the partition. | `aRetryThatHasEmptiedAPartitionDoesNotTakeItForWritten` |
| A job that tidied its input before reading it could never be retried. | The retry's own deletion counted as later than the write. | It does not, if the write is older than the try. | `aJobMayTidyItsInputBeforeItReadsIt` |
| On Iceberg, a `DELETE` that found no rows stopped a retry. | It commits an empty snapshot. | Such a snapshot is no position. | `aRunIdLetsAnOverwriteRunAgainAfter...` |

**Wrong guesses.** The refusal of the insert with `IF NOT EXISTS` was first thrown where the write's target is planned. There it became a reason to leave the write to Spark, and nothing failed. The check of a partly filled input first asked for an earlier write to that input, which the retry had just replaced by a later one.

An independent test of these fixes then found six ordinary programs that they refused, some after the retry had emptied a table. Each rule was taken out or narrowed.

| the rule | what it refused | now |
| --- | --- | --- |
| A session may not repeat an overwrite whose input it has left empty. | The first try of a loop, on a day without files. | It is gone. |
| A `DELETE` that names a partition by equalities is checked for other writers' files. | The retry of a `MERGE` without the id and a clean-up, since no note has the files of a write that comes before the session's first use of the id there. | It is gone. Checking only a `DELETE` that an append follows still refused a job with a `MERGE` before its reload, after the retry had emptied another table. |
| Any deletion in the input of a write without the id counts. | The usual reload of a Delta day, if the job also expires old days of its input. | Only the removal of the whole input counts. |
| Any deletion of another's files in an input that the run has added to counts. | The same expiry. | Likewise. |
| A drop may not take only some files of a write. | The retry of an interrupted write whose other files had not arrived. | Only files that have arrived count. |
| A write without rows runs again only if the whole target is vacant. | A job with an append without the id. | It is gone. |

**Cost.** About 250 lines. A write without the id now lists its partitions twice and leaves a note, if its session has used one id on that table. None of that was timed.

## What is left

[The manual](../docs/recovery.md#run-ids) lists what is not checked.

- **A `TRUNCATE` or `DROP` within one session.** A loop that empties its tables at the start of each round, and a job that cleans up at its end, give the same commands as a retry. An overwrite has a query by which its repeat is known, but its input may be empty for a good reason.
- **One that only the retry runs.** It looks like the clean-up by a later task of the run. The first fix refused that, and an independent test reported it as a regression; `aLaterTaskOfARunMayDropWhatAnEarlierOneHasMade` shows it.
- **An external input that is dropped.** Many jobs drop and define such a table in every run, and its files stay. A note of the drop would refuse them unless each definition were noted too. That was not tried.
- **An input that is emptied without the id, or staged in a database that is dropped.** The first has no run, and the record of the second goes with the database's folder.
- **A driver that dies in such a command** turns the check of its table off, since its files are not noted.
- **A `DELETE` with a condition.** Its check was tried twice and taken out, as the table above says. The rows of a filter on other columns than the partitions' cannot be told from files.
- **A write without the id that comes first** has no run yet, so a later `TRUNCATE` of the retry takes its files for another writer's. Before, a second write without the id happened to hide that, by turning the check off.
- **A job that deletes other rows of its input than it has read is asked needlessly.** The cheap rule, that only the removal of a whole input counts, was tried for writes without the id. An independent test then saw a job that moves one day from its input lose that day, so it was not extended to writes that are protected today. A sound fix must record which partitions each write has read, after pruning, for four kinds of table. It would loosen the check, so a mistake in it would lose rows.
