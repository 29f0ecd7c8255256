# Iceberg tables

**Problem.** A folder is committed by a rename, which S3 lacks; and `--overwrite` takes the old files from under whoever
is reading them. A table has neither trouble, since its commit swaps one pointer and deletes nothing.

## The plain Java API, not Iceberg's Spark runtime

That runtime exists only up to Spark 4.1, takes 48 MB without an S3 client, and would write the rows itself: every tile
expanded. We did not try it on 4.3. Instead `CommittedJoin` got a seam, `Output`, with a folder and a table behind it. The
join, the writer, the watchdog and the retries are the same code for both.

Iceberg, SQLite and the three AWS modules that its S3 client needs take 34 MB, beside the installation's 415. They lie in
their own folder, which the launcher adds only if it sees `--catalog`; the job then ships them to its executors. So an
ordinary join has the same class path as before, and the drop-in jar has no new library.

## Why the job swaps the pointer itself

The obvious call is `newReplaceTableTransaction().commitTransaction()`. Its source shows that it refreshes and retries over
whatever it finds, so two racing jobs are both told that they won. An overwrite with conflict checks cannot drop the
partitioning and change the columns in the same step without a good deal of code. So the transaction only builds the
metadata, and `TableCommit` makes the one compare-and-set.

That left the three outcomes to us. Two traps, both found by reading and both now tests:

- A *refusal* can answer a client library's own repeat of a swap that succeeded. So the job looks for its snapshot after
  every exception.
- Not finding it proves nothing if the client was paused while others appended and expired it. The job says that it lost only
  if its sequence number is still free, or a rival's. (Tables of format version 1 have no sequence numbers, so there a failed
  swap is always of unknown outcome.)

We missed a third, [requests that arrive late](unknown-outcomes.md). A job now deletes nothing once it has sent its swap.

## Durability

Iceberg forces nothing to disk, while SQLite does: after a power loss the catalog could point at a metadata file that is
gone. `DurableFileIO` sends local and HDFS files through the folder commit's streams. `strace -e fsync,fdatasync` shows
each data file, the manifest, the manifest list and the metadata file, each followed by its folder, and only then the
catalog's journal. No test cuts the power under a table.

## Smaller choices

- **Field ids, not a name mapping.** A table has one mapping for all its snapshots, and an overwrite may give an old name
  to a new column.
- **Bounds come from the footers, read back by the client.** It costs a read for each file, and proves that each is whole.
  A chunk with a NaN has no bounds, and Iceberg must not take the other chunks' for the file's; so that column gets none.
- **The report is in the snapshot's summary**, compressed: 972 characters for one worker. A file beside the metadata would
  be an orphan to Iceberg's own clean-up.
- **No second S3 client.** `hadoop-aws` wants the SDK's whole bundle, so a bare `s3://` folder is no input; a table is.

## Two readers

Iceberg's generic reader handles deletes and renamed columns, but makes an object of every value. Where the footers prove
that names and field ids agree, the snapshot's files go to the engine's own reader instead. An anti join of 6.7 million
rows with 1.5 million, on 4 cores; one run each on an overloaded machine, so processor time only, start-up included:

| left input | processor seconds |
| --- | --- |
| a Parquet folder | 42 |
| **a table, by the engine's reader** | 43 |
| the same table by Iceberg's reader, forced by adding a column | 73 |

Writing those 6.7 million rows took 36 to a folder and 38 to a table. The choice is made for a whole snapshot, so one
delete file makes all of it slow, and so does S3. Choosing file by file is the next step.

## Checked by hand

PyIceberg 0.12 read a result with the right row count, and changed its schema. Two processes raced for one table on
S3Proxy: one committed, the other got exit code 2 and left only its unused metadata file, and `verify` passed.
