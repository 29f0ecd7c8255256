# Iceberg tables as input and output

**Decision.** We use Iceberg's plain Java API, not its Spark runtime, so our own writer makes the data files. The job makes the
catalog's compare-and-set itself, with no retry over another writer's commit, so that only one of two racing jobs wins.

**Since 0.1.** A job [deletes nothing once it has sent its commit](unknown-outcomes.md), because the request may arrive late.

## The problem

A folder is committed by a rename, which S3 lacks. And `--overwrite` takes the old files away from whoever is reading them. An
Iceberg table has neither problem, since its commit swaps one pointer and deletes nothing.

## The plain Java API, not Iceberg's Spark runtime

That runtime exists only up to Spark 4.1, and takes 48 MB without an S3 client. It would also write the rows itself, with every
tile expanded. We did not try it on 4.3. Instead, the job writes to an output interface, with one implementation for a folder and
one for a table. The join, the writer, the job monitor and the retries are the same code for both.

Iceberg, SQLite and the three AWS modules that Iceberg's S3 client needs take 34 MB, beside the installation's 415. They lie in a
folder of their own, which the launcher adds only if it sees `--catalog`. The job then ships them to its executors. So an ordinary
join has the same class path as before, and the jar for Spark SQL has no new library.

## Why the job swaps the pointer itself

The obvious call is `newReplaceTableTransaction().commitTransaction()`. But its source shows that it refreshes and retries over
whatever it finds, so two racing jobs are both told that they won. An overwrite with conflict checks cannot drop the partitioning
and change the columns in the same step, without a good deal of code. So we use the transaction only to build the metadata, and
make the one compare-and-set ourselves.

It is then up to us to tell the three outcomes apart: committed, failed and unknown. Reading the code showed two traps, which are
now tests.

- A *refusal* may be the answer to a client library's own retry of a swap that succeeded. So the job looks for its snapshot after
  every exception.
- Not finding the snapshot proves nothing, since the client may have been paused while others appended and expired it. So the job
  says that it lost only if its sequence number is still free, or belongs to another writer. Tables of format version 1 have no
  sequence numbers, so there the outcome of a failed swap is always unknown.

We missed a third trap: [requests that arrive late](unknown-outcomes.md).

## Durability

Iceberg forces nothing to disk, while SQLite does. So after a power loss, the catalog could point at a metadata file that is gone.
Our `FileIO` therefore writes local and HDFS files through the same forcing streams as [the commit of a folder](commit.md).
`strace -e fsync,fdatasync` shows each data file, the manifest, the manifest list and the metadata file, each followed by its
folder, and only then the catalog's journal. No test cuts the power under a table.

## Smaller choices

- **Files have field ids, and the table no name mapping.** A table has one mapping for all its snapshots, and an overwrite may
  give an old name to a new column.
- **Column bounds travel in the tasks' results.** At first the client read every footer back, which costs a request for each file.
  A column chunk with a NaN has no bounds, and Iceberg's footer reader takes that to mean that it holds only nulls. The other chunks' bounds
  then applied to the whole file, and readers skipped matching rows. So a column with a NaN has no bounds in that file.
- **The job's report is in the snapshot's summary,** compressed: 972 characters for one worker. Iceberg's own clean-up would take
  a file beside the metadata for an orphan.
- **There is no second S3 client.** `hadoop-aws` wants the SDK's whole bundle. So a bare `s3://` folder cannot be an input, but a
  table on S3 can.

## Two readers

Iceberg's generic reader handles deletes and renamed columns, but makes an object of every value. So where the footers prove that
names and field ids agree, the snapshot's files go to [our own reader](scan.md) instead. We timed an anti join of 6.7 million rows
with 1.5 million, on 4 cores. There was one run of each on an overloaded machine, so the table has only CPU time, start-up
included.

| left input | CPU seconds |
| --- | --- |
| a Parquet folder | 42 |
| **a table, by our reader** | 43 |
| the same table by Iceberg's reader, forced by adding a column | 73 |

Writing those 6.7 million rows took 36 CPU seconds to a folder, and 38 to a table. The reader is chosen for a whole snapshot, so
one delete file makes all of it slow, and so does S3. Choosing file by file is the next step.

## Checked by hand

PyIceberg 0.12 read a result with the right row count, and changed its schema. Two processes raced for one table on S3Proxy. One
committed, the other got exit code 2 and left only its unused metadata file, and `verify` passed.

## One partition

A nightly job fills one day of a table. With `--partition`, its snapshot is Iceberg's overwrite by that filter, and the swap is as before.

| question | choice |
| --- | --- |
| Do the files hold the partition's column? | Yes, as a constant. Iceberg's readers would take it from the manifest, but its specification asks for all columns, and so does our own reader. |
| When does a job lose? | Only if its partition's files or the table's definition change. The whole table's rule, any new snapshot, would let just one day of a backfill commit. |
| Where is the partition's manifest? | In the latest ancestor snapshot that names the partition, provided that it still has the same files. The current snapshot is usually another day's. |

The first test of several jobs that create one table ended with unknown outcomes: Iceberg does not mark `AlreadyExistsException` as a refusal. We now take it for one, and the loser builds on the winner's table.
A loser's clean-up had deleted all manifests of its snapshot, which was right only while a snapshot shared none.
