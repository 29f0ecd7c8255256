# `partitionBy`

**The problem.** It went to Spark's writer, which expands every tile, sorts the rows by partition and commits file by file.
On `nightly` 0.2 by `country` (114 million rows, 202 folders), that took 148 s over our operator.

**Cutting tiles.** A partition column belongs to one side, so sorting each chunk by its own side's values cuts a tile into
smaller tiles, each in one folder. The key of a full join is a left column by then (`MergedKeys`), and needs no case of its own.

**One writer at a time.** A writer may take 68 MB. Only the third option was built; the others fail on paper.

| option | |
| --- | --- |
| a writer for each folder | 202 folders are 14 GB a task |
| a few writers, closing the least used | cold rows come in no order of folder, so nearly every piece would close a file |
| **spool the cut pieces, unexpanded, and write folder by folder** | one more copy on the local disk; one file for each task and folder |
| shuffle by partition value | the largest folder is a hot key again |

The same write then took **13 s and 393 MB, against 148 s and 679 MB**, in the same 6,869 files and with the same fingerprint
(single runs, four cores of a busy machine).

**Names.** A folder is named by Spark's own cast and escaping, once for each distinct value, and `PartitionedWriteTest` makes
every write with both writers. One value had to leave that test: given both a null and the string
`__HIVE_DEFAULT_PARTITION__`, Spark's writer fails on its own file.

**The commit.** Tasks still write side by side into one folder, since a task that could make folders could bring back a dead
job's. The driver moves each winner into its partition before the last check, which on HDFS is a call for each file. After
that the commit is the same one rename. The command line still refuses to overwrite a partitioned table: there, an `--out`
that is one level too high would destroy every earlier day.

Two writes look like an overwrite and are not: `partitionOverwriteMode=dynamic`, and `INSERT OVERWRITE ... PARTITION`. Replacing
the folder would lose the other partitions, so both stay Spark's, and each has a test.

[Appends, and what a reader of partitions may see](appends-and-readers.md), have an entry of their own.
