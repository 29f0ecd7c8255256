# Tables of the catalog

**Decision.** An `INSERT` into a Parquet table is our write. It stages inside the table's folder, and then swaps each partition that it replaces by two renames.
The catalog is told before the commit counts as complete. After a crash the statement is run again; if it reads what it overwrites, the rerun finishes the interrupted
commit instead of joining.

## The problem

Pipelines write `INSERT OVERWRITE t PARTITION (dt = ...)`, and hardly ever a bare folder. That went to Spark's writer, which expands every tile, and took about 20
times as long as the bare write. Spark's command also deletes the old partition before it writes the new, so a failure leaves neither.

Spark turns inserts into Hive's Parquet tables into the same command as those into its own, so one class serves both, and the jar needs nothing of Hive.

## Replacing partitions

Only the chosen option was built.

| option | |
| --- | --- |
| Write each partition to a new location, and change it in the catalog | The only atomic way. But the folders no longer have their partitions' names, which breaks every reader that goes by path, and `MSCK REPAIR`. Several partitions would still change one by one. |
| Move the new files in, then delete the old | A reader gets every row twice meanwhile, and after a crash. Missing rows can be noticed; doubled ones look real. It is what [an object store](object-stores.md) forces on us. |
| The folder commit, once for each partition | A lease, a manifest and a dozen calls for each of perhaps thousands. And no one place records how far the statement got. |
| **One staging directory, and two renames for each partition** | Chosen. It is the append's commit with other moves, and shares its lease, its fence and its record. |

The price against the folder commit: of two statements that replace one partition at once, the later wins, as in Spark, where the folder commit fails one.

## After a crash

Whoever finds the job dead puts back the one partition that may be missing, and changes nothing else. Going forward for it could overwrite what another program has written since, and
going back would take away rows that readers have seen. The table is then part old and part new, until the statement runs again.

That is not enough for `INSERT OVERWRITE t SELECT ... FROM t JOIN ...`. Its rerun would read the new partitions, and update their rows twice. Worse, it lists its input
when it is planned: it would take the missing partition for empty, and then overwrite it for good. So such a statement first recovers the folder and lists it again. If it then finds an interrupted commit with its own digest,
leaving out the replaced partitions, and nobody has changed these, it takes the dead job's directory over by one rename and makes the remaining moves.
Rolling back instead would need a second plan, and a second join. If it also reads [a source without versions](appends-and-readers.md#an-append-whose-driver-dies), it fails instead.

An overwrite of the whole table that dies between its two renames leaves no folder at all. At first an append then made a new one, and the old rows stayed aside for good, without
a word; a test that killed drivers at random found that. Now every write into the folder first puts it back.

## A folder that another program fills

At first only our own writes put the folder back. A write of Spark's made a new one, and the old rows stayed beside it without a word.

| option | |
| --- | --- |
| Never let the folder be missing, and move its content instead | A crash would leave old and new rows mixed, where now a reader gets one version or none. |
| Swap the folders in one step | HDFS cannot, and Java 17 cannot call Linux's `renameat2`. |
| Move the old files back among the new | Right if the other program appended, and wrong if it overwrote. Nothing in the folder tells which. |
| **Put the folder back before every write that the session plans** | Chosen: `RestoreOutput`, for any format and for Hive's command. It costs each write two listings of its folder. |
| **Fail our next write that would build on the folder** | Chosen, for programs without the jar. A warning in a log is as good as silence. An overwrite of the whole folder goes on, unless it reads the folder. |

The same holds for one partition. The second case also hid a real loss: an overwrite that read the refilled folder would have committed, and the old rows would then have been deleted as replaced.

## When the catalog is told

Before the moves, a scheduler that waits for the partition would start on an empty folder. After the commit, a crash in between leaves an append whose files are all
in place but unlisted: the user sees no rows, runs it again, and gets them twice. So telling the catalog is the commit's last step, and a commit is interrupted until then.

## `saveAsTable` over an old table

Spark drops the old table, and only then plans the write. Since 4.1 it does both inside one command, which a strategy can replace; before that there is no hook.

| option | |
| --- | --- |
| Turn it into `INSERT OVERWRITE` | Right only while the columns stay the same, and people use it because they change. |
| Overwrite the folder, then alter the table | After a crash in between, the old definition would read the new files, with nulls and without an error. |
| Write a spare table, drop the old one, rename the spare | Built first. Under Spark's in-memory catalog a partitioned table was then empty, and some catalogs cannot rename at all. |
| **Write a spare table, drop the old one, create it anew, and move the folder** | Chosen. It asks nothing of the catalog that `CREATE TABLE AS` does not. The table is created before the move, because Spark refuses to create one over files. |

An external table has no folder to move, so it is the second option after all, for the moment between the commit and the drop.

## Options that shape the files

Three common wishes had sent a write back to Spark. `FileSettings` now reads them in Spark's order of precedence.

| wish | how |
| --- | --- |
| INT96 timestamps, the only ones that Hive reads before version 4 | The writer converts a row's value when it buffers it, so once for each row of a chunk. Before, any Hive table with a timestamp was Spark's. |
| `maxRecordsPerFile` | It limits row groups and files. Ours may end earlier than Spark's. |
| Snappy | Each finished page is converted from zstd. A second codec inside the encoders would be faster, but they rely on zstd's matches in several places. It was not timed. |

## What stays Spark's

- **A partition with a location of its own.** Our staging directory may be on another file system than it, or in another encryption zone.
- **A sort or a repartition after the join.** It asks for every row to be moved by itself, which is what our writer avoids.
- **Other codecs than zstd and Snappy.** A tile's repeats would take gzip far longer than the join, and without a codec they would fill the disk.
- **`PARTITION (day = '01')` where Spark keeps the spelling.** The folder that it clears and the one that it fills would differ, and we do not imitate that.

## The figures

`harness/run pipelines --scale 5 --repeats 2 --check-one-in 0 static-partition insert-into dynamic-day dynamic-hours` at `0316bf72`, on 32 idle cores, with seed 840217. The goal was at most 1.3 times the
bare write. These runs were not checked; the same forms had been, against DuckDB, at scale 0.2 on a build of an hour before.

| form | seconds | against the bare write | CPU seconds | GB |
| --- | --- | --- | --- | --- |
| `bare` | 3.8, 4.2 | 1.00 | 108 | 2.7 |
| `static-partition` | 3.8, 3.9 | 0.96 | 105 | 2.7 |
| `insert-into` | 3.9, 3.9 | 0.97 | 106 | 2.7 |
| `dynamic-day`, 2 partitions | 4.7, 4.8 | 1.17 | 128 | 2.7 |
| `dynamic-hours`, 25 partitions | 11.5, 11.6 | **2.87** | 322 | 4.8 |

The last misses the goal: its partitions [cut every tile](partitioned-writes.md#few-open-writers). It has since [come down to 2.02](partitioned-writes.md#a-writer-for-each-of-32-folders).

On `uniform` 5 (seed 50211, `--workload uniform static-partition`), a warm `INSERT OVERWRITE` took 3.2 and 3.3 s. With `--engine spark-tuned`, Spark took 26.8 s for it in its warm-up round, and 22.1 s for the bare write after that.

## How it is tested

`TableWriteTest` runs each statement on two equal tables, with us and with Spark alone, and compares rows and partitions through Spark and DuckDB.
`.ci/hive-check.py` does so on a Hive metastore, and reads through Hive's SerDe too. `PartitionContract` injects a fault at every call of the commit and of the rerun.
`.ci/connect-writes.py` makes ten kinds of write as a client of a real Spark Connect server, each once with a query that fails.
Three dbt models (dbt-spark 1.9: `table`, `insert_overwrite` and `append`) were run twice by hand: all their files were ours, with the rows of Spark's own join.
