# Partitioned writes (`partitionBy`) without expanding tiles

**Decision.** A task cuts its tiles by partition value, and writes its first four folders at once. It buffers the others unexpanded on its local disk,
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
