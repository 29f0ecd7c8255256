# Partitioned writes (`partitionBy`) without expanding tiles

**Decision.** A task cuts its tiles by partition value, and writes its first 32 folders at once, within one budget of memory. It buffers the others unexpanded on its local disk,
and writes them one at a time. The driver moves the files into their folders inside the staging directory, so the commit is still one rename.

## The problem

A write with `partitionBy` went to Spark's writer, which expands every tile, sorts the rows by partition, and commits file by
file. For the [`nightly`](../workloads/README.md) workload at scale 0.2, partitioned by `country` (114 million rows, 202 folders),
that took 148 s over our operator.

## Cutting tiles

A partition column belongs to one side. So sorting each chunk by its own side's partition values cuts a tile into smaller tiles,
each of which lies in one folder. The key of a full join [is a left column by then](spark-sql.md#which-writes), and needs no
special case.

## Few open writers

A Parquet writer of ours may take 68 MB. Only the third option was built.

| option | |
| --- | --- |
| A writer for each folder | 202 folders are 14 GB a task. |
| A few writers, closing the least used | Cold rows come in no order of folder, so nearly every output batch would close a file. |
| **Put the cut batches, unexpanded, in a spillable buffer, and write folder by folder** | Chosen. It costs one more copy on the local disk, and one file for each task and folder. |
| Shuffle by partition value | The largest folder would be a hot key again. |

The same write then took **13 s and 393 MB, against 148 s and 679 MB,** in the same 6,869 files and with the same fingerprint of
its rows (single runs, on four cores of a busy machine).

The buffer is wasted on the usual nightly write, which has one or two folders. It also loses the job's dictionaries. So the first four folders now keep a writer
open, memory allowing; a row's folder comes from a cache keyed by its raw values; and a counting sort replaces a comparison sort. CPU seconds of warm
writes of `nightly` 0.5, on a busy machine, so good to about a tenth:

| | no partitions | by day: 2 folders | by hour: 25 folders |
| --- | --- | --- | --- |
| all through the buffer (6 cores) | 11 | 23 | 25 |
| 2 open writers (4 cores) | 13 | 15 | 24 |
| 32 open writers, 30 of them with small row groups | 13 | 15 | 26 |

We expected the 32 writers to help with 25 folders. They did not, and were not kept: there the cost is in the tiles, which are cut 24 ways and
encode less well, in 450 MB instead of 283. A partition column that is constant never reaches the writer at all.

## A writer for each of 32 folders

By the hour, the write still took 2.87 times the bare one. We had blamed the cut tiles, and the profile showed that to be wrong. Of 11.7 further CPU seconds (`nightly` 0.625, four cores),
tiles took 0.9. Copying rows into the buffer and out again took 4.8. Encoding took 2.9 more, since the copies had lost their dictionary ids, and their repeats.

Encoded pages are the smallest form in which rows can wait. So a folder should have a writer; but a writer of its own needs 68 MB, and a fixed share of the memory gave row groups too small for a tile.
That is why the 32 writers above had gained nothing. Now all writers of a task draw on one `WriterPool`. They share the encoders' scratch space and those of a tile's slices, and the largest open row group ends
when all together are too large. A further writer costs 10 MB, and a large folder uses what small ones leave. The limit on a row group's rows follows the whole task, not the folder.

| `dynamic-hours` | CPU against the bare write, on a busy machine | seconds at scale 5, on 32 idle cores | against the bare write | GB |
| --- | --- | --- | --- | --- |
| four writers, and the buffer | 2.8 | 11.5, 11.6 | 2.87 | 4.8 |
| 32 writers in one pool | 1.8 | 7.4, 7.7 | **2.02** | 4.6 |

That still misses the goal of 1.3. An impression is stored once for all its clicks in a flat result, but once for each of their hours here, and so is the key. That makes the result 1.7 times as large.
Of the 5 further CPU seconds that remain, 1.3 encode those bytes, 0.7 copy rows into 25 times as many buffers, 0.7 compute the hour, 0.7 are the collector's, and 0.8 go to each writer's own trials of encodings.

Three more things were tried:

| | outcome |
| --- | --- |
| The writers share their trials (`SharedChoices`), and expect shorter chunks | The writer's part of the profile fell from 5.7 to 4.8 CPU seconds, at the same size. The whole process's CPU time on a busy machine was too noisy to show it. |
| All writers share their background threads | A profile of wall time with 32 tasks had more than half of the tasks' samples waiting in `Thread.start`, since each of 1,600 writers started its own. Profiles of CPU time on four cores had shown nothing of it. Those samples are gone. |
| Buffers of a quarter of the size, to stay in the cache | No less CPU time, and 5% more bytes. Not kept. |

With those, and with `hour` computed on longs, it took 7.1 s, or **1.73** times the bare write, for 1.72 times its bytes. Next we would reuse the writers' buffers between tasks, which the collector now copies, and move the files into their folders in parallel: the driver renames them one by one.

A file that is open on HDFS takes a thread on three data nodes, and 32 cores with 32 files each would come near their default limit of 4,096. So on other machines only four files are open. The other writers put their finished pages into
a spill file, which is copied at the end (`SpilledFiles`). That path is tested, but was not timed.

## Folder names

A folder is named by Spark's own cast and escaping, once for each distinct value. The test makes every write with both our writer
and Spark's. One value had to be left out of it: given both a null and the string `__HIVE_DEFAULT_PARTITION__`, Spark's writer
fails on its own file.

## The commit

Tasks still write side by side into one folder, because a zombie task that could create folders could [bring back a dead
job's](commit.md#shutting-out-zombie-tasks). The driver moves each winning attempt's file into its partition before the last
check, which on HDFS is a call for each file. After that, the commit is the usual one rename.

The command line still refuses to overwrite a partitioned table. There, an `--out` that is one level too high would destroy every
earlier day.

Overwrites of some partitions are in [tables of the catalog](catalog-tables.md).

[Appends, and what a reader of partitions may see,](appends-and-readers.md) have an entry of their own.
