# A rerun or the next load

**Decision.** A run that finds an interrupted run of its own statement does only what is right whether it is the rerun or the next load.
Unless the plan shows that both give the same rows, it joins and compares the rows. If that does not settle it, it fails with `AMBIGUOUS_RERUN`, and one setting says what to do (`RerunPolicy`).

## The problem

[A digest of the plan and its files](appends-and-readers.md#an-append-whose-driver-dies) decided alone, and it was wrong in both directions. We found these by reading, and `InterruptedAppendTest` has each.

| the next run | was taken for | so |
| --- | --- | --- |
| filters by `now()`, or by a UDF whose answer has changed, on unchanged files | the rerun | **its own rows were lost** |
| is the rerun, but after midnight, and uses the date | another statement | the rows that had arrived were doubled |
| is the rerun, after a late file has joined its input | another statement | the same |
| is the rerun of an append whose files had all arrived | another statement | all rows were doubled |

Each logged a warning at most.

## The options

Only the last was built.

| option | |
| --- | --- |
| Always replace the interrupted run's rows | It is a correct history for both, as if the first run had been rolled back. But it deletes rows that a reader has seen, and that a repair by hand may rely on. We had that loss before. |
| Fail whenever the plan has a clock or a UDF | Never wrong, but the commonest rerun of all, with `now() AS loaded_at`, would need a person. |
| An id for each run, from the scheduler | Exact, but only for those who set it, and we promise no change to the query. |
| Record a checksum of the rows in each append | It costs every append, and our writer never expands a tile, so it does not see the rows. It also cannot tell an overlap from other rows. |
| **Read both runs' files, and compare** | Chosen. All the interrupted run's files are on disk, staged or in place. It costs nothing until a driver has died while it moved files. |

## The comparison

This section describes 0.2. Since [W16](bug-w16-rerun-with-other-constants.md), a run with any row that the interrupted one lacks asks.

Two runs are of one statement if they have the same *form*: the operators and the user's constants, before the optimizer. `ColumnSources` says what each column is made of.
`AppendComparison` hashes each row twice. One hash leaves out random values and the recorded time, and shows whether the runs gave the same rows. The other has only the columns that depend on the inputs alone,
and shows whether a row is there already with another date or another answer of a UDF.

- **The same rows** complete the first run. So does a part of them, on unchanged inputs: a window that has moved on, or a UDF that skips the rows that the table has.
- **No row that has arrived** is a new load, unless chance may have chosen the rows. On unchanged inputs we also complete the first run, since the clock will never select its rows again.
- **Nothing is completed by comparison** if a later file in the folder has one of the missing rows. Somebody has mended it by hand.
- **A source without versions** used to fail always. Now the same rows complete the first run. Other rows still fail, since a database may give the same rows with a newer time.

Chance needs no comparison, even in a filter: the first run's sample is one that this run could have drawn.
But a UDF or the clock beside it forces the comparison, and two small samples have no row in common. An audit found such a rerun taken for a new load, which left both samples in the table.
The first mend asked if `rand()`, `TABLESAMPLE` or a `LIMIT` without an order had chosen the rows. The next audit doubled a table all the same, with a random UDF in the filter, and with sums of doubles in a struct, which differed in every row.
So now chance is assumed wherever it cannot be ruled out: in a user's function, an aggregate, a window function, any `LIMIT`, a deduplication and an as-of join. Other rows then ask. The price is a question after a crash, for a job that filters by a lookup or by `row_number()`.

**The recorded time was a judgement,** [and now always asks](bug-w16-rerun-with-other-constants.md), as other constants do. In 0.2: The same rows with another `now()` may be a retry, or the next night's copy of an unchanged table. Within 30 minutes of the interruption we complete the first run, so every row is there once, with
the earlier time. After that we ask. A date or an hour that differs always asks.

On an object store the files that have not arrived are with the committer, and cannot be read. An overwrite of the query's own input cannot join again. Both ask unless the plan shows the same rows.

A rerun could also have been left to Spark's writer, on a smaller cluster or with other settings, and that would add the rows again. `KeepRerunOurs` gives its join our hint, or fails if the write cannot be ours.

## The last step

A commit used to count as complete once its last file had moved. After that came the forcing of the folders, the deletion of replaced partitions, the refresh of caches and the table's statistics, which lists the whole table.
A driver that died in any of them doubled the rerun. Now the deletion of `moves.json` comes after all of them. What follows it is the removal of the job's own folder, which holds no data by then.
`PartitionContract` crashes an append at every call up to that deletion, and runs it again.
