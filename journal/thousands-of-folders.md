# Thousands of output folders

**Decision.** A task holds the rows of all folders without a writer as they come, and sorts them by folder in long runs. It [parks](regrouped-files.md) them whenever that spares 512 files, in the order of their paths, so that a task of `regroup` fetches many folders' pieces with one request.

## The problem

8 million rows into 5,000 folders took 259 CPU seconds and 40,000 files, against 42 seconds for one folder. Stages of under 16 tasks did not regroup, and with regrouping it still took 231.

## What was changed

| change | what showed it |
| --- | --- |
| One copy of a whole batch, and a sort when the buffer is full. The buffer uses the memory of the writers that are not open. | Each batch was copied a row or two at a time, in 13% of a profile's samples. |
| A source of files keeps its store, and a local store its Hadoop settings. | Each file built them anew, in a fifth of the samples. |
| Small files are written four at a time from one pool, and many folders are forced to disk at once. | Another fifth forced files. |
| The cache of folders grows, and probes. | With 1,024 slots most rows missed it. |
| A batch's new table takes its schema without listing its folders. | See below. |

The first four were measured only together, and left 122 CPU seconds under a profiler. We had expected the rest in the writer. But 40 seconds were spent deserialising Hadoop's settings: to learn the schema that it had been given, Spark listed the new table with one task for each folder. Without that it took 74.

## Measurements

Single runs on eight shared cores of a busy machine, each compared with DuckDB's rows. DuckDB's own partitioned write was not timed.

| folders | CPU seconds | against one folder | files | MB |
| --- | --- | --- | --- | --- |
| 1 | 38 and 34 | | 8 | 234 and 228 |
| 500 | 47 | 1.40 | 500 | 242 |
| 5,000 | 65 | 1.71 | 5,000 | 250 |

In 0.4 the same 5,000 folders took 218 CPU seconds there, for 40,000 files of 377 MB. With 24 folders, 0.4 took 39 and 40 seconds, and the build with this and other changes 43 and 46. One folder took 34 and 41, so that gap does not seem to come from the folders; its cause was not found.

## Not done

- On an object store, and for rows that Spark computes, there is still a file for each task and folder.
- The driver holds an entry for each task and folder that is parked.
- Spark's readers list such a table with a task for each folder, unless `spark.sql.sources.parallelPartitionDiscovery.parallelism` is lowered.
