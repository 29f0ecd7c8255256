# Small files in partitioned results

**Decision.** With `spark.evenjoin.regroupSmallFiles`, a task writes a file into a partition folder only if it has 8 MB of rows for it. It parks the rows of all other folders in one staged file.
A stage `regroup` then writes each folder's pieces as files of about 128 MB at most. The commit moves files into their folders in parallel, with or without the setting.

## The problem

Every task has rows for every folder, so a result has as many files as tasks times folders. A write by day for 200 cores made 12,401 files of 30 kB, and the commit renamed them one at a time, at 2.3 ms each on HDFS.

## Options

Only the last was built.

| | why not, or why |
| --- | --- |
| Fewer tasks | There must be one for each core, and that is already too many. |
| Shuffle the whole result by folder | It expands the products, and moves large folders for nothing. |
| Concatenate the small files' row groups | The name node still creates every small file, and readers get tiny row groups. |
| Keep the rows on the worker, and shuffle them | A task that writes the result cannot write a shuffle. If the worker is lost, its units must run again for only some of their folders. |
| **Park them in the staging folder** | They are as durable as the task's other files, so nothing changes for a lost worker. The records of `FolderBuffers` keep products unexpanded, and [have only the result's columns](check-large-jobs.md). The commit deletes the file like a losing attempt's. |

A task cannot know which folders will stay small. So it buffers each folder until it has 8 MB, and only then opens a writer for it.

## Result

6 million x 6 million rows with one product, 15 million result rows, 31 days, on a local disk. One warm JVM with six task threads on a busy machine, without and with the setting in turn.
The regrouped results had the count and the hash of Spark's own join.

| planned cores | files | MB | CPU seconds | seconds |
| --- | --- | --- | --- | --- |
| 16 | 992 | 122 | 26, 19 | 4.0, 3.4 |
| 16, regrouped | 31 | 114 | 18, 16 | 3.3, 3.3 |
| 200 | 12,400 | 164 | 91 | 19.6 |
| 200, regrouped | 31 | 118 | 62 | 20.5 |

We had guessed that the extra copies would cost a third more CPU. Here they cost no more than the small files did, although the JVM was still warming up.
The worst case was not measured: shares just above 8 MB, which are buffered and then gain nothing. Nor was HDFS.

## What is left

- Files between 8 MB in memory and the target size are not merged.
- On an object store, a task cannot read another's uncommitted file, so nothing is regrouped there.
- Rows that Spark computes are not regrouped, since the query may have sorted them.
- The stage is an ordinary Spark job. It is not in the report's stages, and does not count as load.
