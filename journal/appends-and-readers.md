# Appends, and what readers see

**Decision.** An append to an existing folder stays ours. Deleting its record of the moves is its commit. One that stops earlier is completed
by a rerun of the very same job, which so adds its rows once, and nothing else touches its rows. Only a write that creates a folder, or commits to a table, is called
all or nothing. For every other write the plan says what a reader may see.

## An append whose driver dies

No file system adds many files in one step. In 0.1 an append was committed as a hidden folder and then moved up, and after a crash
the user had to move the rest by hand.

| option | |
| --- | --- |
| Leave appends to Spark | It loses the tile writer (148 s against 13 s in [one write](partitioned-writes.md)) and durability, and mends nothing: Spark's committer also moves files one by one, and leaves those of a dead driver in place. |
| The next job finishes the dead append | The next job is usually the same statement, run again by a scheduler, and would add every row twice. The text of a statement cannot tell a repeat from a second append. |
| Copy the old files into a new result, and swap | It costs the whole table each night. HDFS has no hard links. |
| The next job rolls the dead append back | Built first, and wrong. It assumes that the next append repeats the dead one. A user repaired the table with an anti join of what was missing, and the next night's append then deleted 36,000 to 64,000 rows. |
| A rerun of the same job rolls the dead append back | Built second. It is safe only if the rerun gives the same rows, so a statement with a UDF, `rand()` or `now()` had its rows doubled. Kept, for statements without a UDF, on object stores and when the user has deleted some of the files that had arrived. |
| **A rerun of the same job finishes the dead append** | Chosen. All its files were on disk before the first move. It never deletes a row, and saves the join. |

An append now writes into an ordinary staging directory, inside the folder that it adds to, with the same lease and the same fence as any commit.
Whoever finds that directory dead fences it. If some of its data files have moved and its record of the moves is still there, the append is *interrupted*, and the directory stays
as the record of that. There is no separate commit record, so an append that is one new partition is still one rename. A later append reads the record's manifest. If it is
the same job, it takes the directory over by one rename, and moves the other files. Otherwise it warns. A live job does not take its own files back either:
it tries a failed move three times, and then reports an unknown outcome.

*The same job* is a digest of the optimized plan and of the name and version of every file that it scans, subqueries included (`StatementDigest`).
The digest walks the plan's fields.

- **A UDF** counts by its serialised code and state.
- **A seed** counts only if it is small. Spark and PySpark draw 64 bits where the user gives none, and a loop over the seeds 1 to 10 makes ten statements.
- **The current time** does not count, unless the query rounds it to minutes or more, as to a date (`ClockUse`).
- **A list of `VALUES`** counts by its rows. As a source without versions, it had doubled four of four appends that the fault harness killed.

At first the digest alone decided, which lost rows and doubled others. Now it only [saves a comparison of the rows](rerun-or-next-load.md).

**A wrong guess:** that Spark's canonical
plan is the same in every run. It orders the operands of `AND` by their hashes, a UDF's hash is its address, and it keeps the id of an `IN` under `OR`. So the digest numbers the ids itself, and
`RerunFuzzTest` plans random queries twice.

On HDFS, a driver's lease outlives it by a minute. A rerun that ignored this would finish first, and leave the dead job's rows in place. So an append
waits, before its join and after it, for other runs of the same job that are moving files, and fences any that takes over 75 s.

A test crashes an append, fails a call, loses its answer, loses contact or delays it, at every call, and then runs it again. By
hand, once each on a local disk: a join of 30,000 rows was appended to 300 partitions, appended again with the driver killed as
its first file moved in, and then run again. The right answer is 60,000 rows.

| writer | files that had moved in at the kill | rows after the repeat |
| --- | --- | --- |
| ours | 50 of about 4,200 | 60,000 |
| Spark's | 38 of 600 | 90,000 |

We write a file for each task and partition, and so made seven times as many files as Spark's two tasks did.

**What no design can do.** A driver may die after its last step and before its caller hears of it. The rows are then all there, and a repeat adds them
again. Moving the commit point only moves that moment; a table format has it too, unless the user gives each append an id.

## A reader across a swap

An outside test polled a partitioned folder during 30 overwrites, and got a partial result without an error in 4. It listed the top folder before
the swap and each partition after it, and so missed the one that only the new version had. All the files that it opened were there.

| the write | a reader that lists meanwhile |
| --- | --- |
| creates a folder, flat, partitioned or packed | finds no folder or all of it: it appears by one rename |
| replaces a flat folder | fails on any name from the old result, since no two results share a file name. If it lists no old file, it has the new result or no files. |
| replaces a packed result | the same; `format("evenjoin")` also checks the listing against the manifest |
| replaces a partitioned folder | may miss the partitions that are new |
| appends | may see only some of the new files |

The flat case has one exception, [described below](#a-listing-across-a-rollback).

We looked for a cheap way to turn the table's last two rows into errors. These were judged on paper, and none was built:

| option | why not |
| --- | --- |
| Put the version in the partitions' paths | The paths are the table's partitions: `day=1` must stay `day=1` for every other program. |
| A file at the top, with a name of its own in each version | Spark reads no file at the top of a partitioned folder. |
| An empty folder at the top, likewise | It helps only a reader that lists it last and minds its absence. Local listings have no order, and Spark lists many folders in parallel. |
| Wait between the two renames | No wait is long enough for a paused reader, and every reader fails meanwhile. |
| A file that is not Parquet, present while an append moves | Queries that succeed beside Spark's own append would fail, and after a crash all would. |

A listing of several folders is several calls, and nothing that a writer does ties them to one version. That takes a single file
which names all the others, and readers that use it: a table format. So the plan and the docs say what holds, and the command
line, which has `--out-table`, refuses to replace a partitioned folder, never appends, and replaces a flat one only under
`--overwrite`.

## A listing across a rollback

Hadoop lists a local folder by reading its names and then looking up each file, and silently drops those that it no longer finds. So a listing that
spans the first rename of an overwrite has only some of the old files. If the overwrite commits, they are gone, and the reader fails. If it fails
and the old result is put back, the reader opens them and returns a partial result. `LocalCommitTest` shows both, with Hadoop's own listing: it
gets one file of two. An HDFS listing comes from the name node, and fails as a whole if the folder is missing.

| option | why not |
| --- | --- |
| Swap the two folders in one step | Linux's `renameat2` would leave nothing to roll back. Java 17 cannot call it, Spark ships no library that can, and NFS does not support it. |
| Roll forward instead | It helps after a crash, but not when the second rename itself fails. And a job that was reported as failed could appear later. |
| Give the old files new names when they are put back | It works, but a failed job would then change the old result: every reader that had listed it would fail, and every job that had used it as an input would see a new version. |

The last row holds for any design with two renames. A reader with a partial listing opens the same names as one with a whole listing, so nothing
can fail the first and spare the second. We kept the stronger promise, that a failed job leaves the folder as it was, and the plan and the docs
state the exception. Spark's own overwrite shows partial results whenever it runs, and has deleted the old rows if it fails.

## The plan's reasons

A new `s3a://` folder was said to exist. The reason was worked out again whenever Spark described the plan, which it also does during the write,
after making the folder. Any reason that came later in the list could be hidden in the same way. It is now noted when the write is planned.
