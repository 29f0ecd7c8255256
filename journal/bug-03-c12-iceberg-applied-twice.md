# C12: a join of its own Iceberg table was applied twice after maintenance

**Found by** an independent test of table formats. The search for the same mistake found that a retry under `--run-id` also ran again after any later snapshot, and so undid it.

**How it showed.** A balance of 100 became 110. After a compaction, the same command made it 120, with exit code 0.

**Cause.** The only evidence of the commit was the current snapshot's summary, and missing evidence meant "not applied".

**Fix.** A job with a run id, or one that reads its own table, sets a property of the table in the same commit (`CommitRecords`). Commits of 0.3 are found among all snapshots. A first try searched only the ancestors, and failed, because a replacement has no parent.
A retry under its id succeeds without work while its files and snapshot are there, fills a target that is empty, and otherwise stops with `AMBIGUOUS_RERUN`.
The first form of this fix looked only for the snapshot. An independent test then saw a retry report 3 rows in a partition that its program had just emptied.

| option | verdict |
| --- | --- |
| Search the ancestors, and ask if some have expired. | It would refuse the first run on every table that is maintained. |
| Forget the record when somebody replaces all the rows. | A compaction by `INSERT OVERWRITE` looks just like that. |
| A property for each such commit. | Chosen. It adds about 80 bytes to the table's metadata. |

**Tests.** Four new cases of the batch package's `OwnInputTest`. Its case of two joins under one id now expects the second to ask.

**Cost.** A program that reloads a table and then repeats the same self-replacing join with the same other input must pass a run id. A commit of 0.3 whose snapshot has expired has left no trace.

**Later.** An independent test applied the join twice after a compaction, a `chmod` or one late row in its *other* input, whose digest was part of the record's key. The key now has only the inputs' locations.
We also considered marking a commit as acknowledged by a second commit, so that a nightly job over a changing folder needs no run id. A client can die after that one too, so it would only narrow the window. Such a job now passes `--run-id`.
A retry also [no longer fills an empty target](bug-03-new-retry-after-iceberg-delete.md).
