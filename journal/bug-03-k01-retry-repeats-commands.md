# K1, C5 and C7: a retry repeats what Spark or a table format has committed

One fix was built, and was undone because it was worse than the bug. [A later one](bug-04-retry-loses-rows-by-a-command.md) only asks.

**Found by** independent tests of retries. K1 was a known issue.

**How it shows.** The retry of a Delta or Iceberg overwrite removes a later load. `TRUNCATE t; INSERT t FROM staging; TRUNCATE staging` leaves `t` empty after its retry. The retry of a `saveAsTable` whose folder has been cleaned up replaces the table of a later run.
`OpenWriteBugsTest` and `RetriedJobTest` have the expected failures.

**Cause.** Only evenjoin's own commit leaves a record. Every other command runs again.

## The attempt: leave recorded commands out

Each overwrite, `DELETE`, `TRUNCATE`, `DROP`, `CREATE` and `RENAME` was recorded after it had succeeded, with the files that it had added and removed. A retry left it out if its effect seemed to stand.
That took about 750 lines, mended the three cases above, and passed its own tests on Parquet, Delta and Iceberg. An independent test then showed seven ordinary programs that 0.3 gets right and that now ended wrongly, with success:

| the program | what went wrong |
| --- | --- |
| A backfill goes through a table that it drops and creates for each missing day. | The second day was taken for the first. |
| A retry has a corrected query early in a chain of tables. | The later tables kept the old rows, and a table that was built for a rename was dropped. |
| A retry corrects an option of a table. | The option was not part of the command's identity. |
| A loop points one external table at each day's folder. | The first day was filled from the last day's rows. |
| A job drops and adds a partition of an external table. | The drop ran, and the addition was left out. |
| A job resets an Iceberg branch and overwrites it. | The reset ran, and the overwrite was left out. |
| An error handler deletes one of the run's own partitions. | Its overwrite was left out. |

The wrong guess was that a table's files show whether a command's effect stands. It may lie in a catalog, a branch or another table. Once one command is left out, every command that depends on it must be known too, and each one that is missed gives a silent wrong answer.

## What is left to try

Never leave such a command out. Record only the run's files and a hash of the names of the others, and stop a repeat with `AMBIGUOUS_RERUN` if another writer has changed the table since.
The attempt had that check, and it held for Parquet, Delta and Iceberg. By itself it can cost an error but no row. It would not save a table whose input the run has emptied, and it would stop the retry of a job that also writes without its id.
