# Iceberg and Delta from Spark SQL: only the data files are ours

**Decision.** A write to such a table stays the format's own. We replace the one step in it that writes data files, and give
it back the files with their statistics. Everything that decides what the table holds afterwards is the format's code.

## The problem

Such a write took rows from our operator one by one, so every product was expanded, sorted by partition and encoded again. That is the factor of 20
between our write and any other. Neither format has a public way to take finished files from a Spark plan.

## Delta: where to step in

Seven places in Delta build its write command. What the command does besides writing is long, and changes with each release: schema
merging, `replaceWhere` with its deletes and change feed, dynamic overwrites, idempotent transactions, catalog updates.

| option | outcome |
| --- | --- |
| Replace each command, and commit through a transaction of our own | The first plan. It would copy all of the above, and a copy that lags loses rows. `CREATE TABLE AS` builds its command inside the catalog, where no rule sees it. Not built. |
| Put Spark's `WriteFiles` operator, which native engines replace, at the top of the query | Delta's file writer does look for it, but first wraps the plan in its constraint checker, which does not pass the call on. Not built. |
| Write the files inside the query, and return no rows | Nothing lets the query add files to the transaction, and a dynamic overwrite must see them. Not built. |
| **Substitute the transaction** | Every command gets its transaction from a thread-local observer, and writes through one method of it. We wrap the physical command, and override that method. |

The observer is there for Delta's tests, and the transaction is not a stable class. So a release that we have not tested falls back, and so does a table feature
that is not on our list. It was a wrong guess that Delta has no hook.

## Iceberg: its own write commits our files

Spark's optimizer has Iceberg build the write, whose `commit` takes one message from each task. We make one such message, by a private constructor. Conflict checks,
branches, snapshot properties and the clean-up after a refused commit are then Iceberg's. The other option was to commit through the public table API, as the command line
does. But the overwrite's filter, its isolation level and the staged table of `CREATE TABLE AS` are known only to that write. All reflection is in `IcebergInternals`.

A partition's value is one more computed column, by Iceberg's own transform, which the files leave out. If every such column is constant, the write has no partitions to sort into.

## Inputs become plain Parquet scans

Our reader takes Spark's file scan. So a rule replaces the format's scan under our join by a plain scan of the files that the format has chosen. For Iceberg we first meant
to prove from the table's past schemas that no column had been renamed, and to read no footer. But a table may drop old schemas while their files live, so the rule reads the footers.

Delta switches on `spark.sql.parquet.fieldId.read.enabled` for its whole session, and our reader refused that setting. So it read no Parquet at all beside Delta. It now refuses only columns that have ids.

## Constraints are a filter that the optimizer never sees

Delta's own check expressions run in our projection, so one on a single side's columns runs once for each row of a chunk, and not for each pair. They are added
when the write is planned. Before that, the optimizer would push such a filter under an inner join, where it fails on rows that have no partner.

## Statistics come from the tasks

Delta computes its statistics by aggregating over each written row. We have each column chunk's bounds already, and a task adds them up for each file. A test compares
the figures with each format's own, for columns of many types. Two traps:

- Both formats answer `MIN` and `MAX` from the statistics. Parquet writes a least value of zero as -0.0, and Iceberg did return that. Delta gets 0.0. Iceberg gets
  no bound, since it orders the two zeros when it skips files.
- A chunk with a NaN has no bounds, so its file must have none either.

The driver holds about 150 bytes for each column of each file, by estimate. So only these formats ask for statistics.

## One folder for each job

Both formats list each file's partition, so a file need not lie in its partition's folder. One flat folder lets the write use the protocol of
[the command line's Iceberg tables](iceberg.md) unchanged: a task that was given up can leave no file, and one rename on HDFS gathers all. `VACUUM` deletes an
empty folder however new it is, so the folder holds a marker file from the start.

The format's commit runs after our job has ended, on the statement's thread. Inside the job it would be retried with the job, and could commit twice.

## What it costs

`harness/run pipelines --scale 5 --repeats 2 --format delta`, and `iceberg`, on 32 cores, just before 6850820e. Seconds of both runs, and the ratio of their mean to the bare
write's in the same session. Iceberg ran on Spark 4.1. Each first result was checked against DuckDB.

| write of `nightly` 5 | Delta (seed 159428) | ratio | MB | Iceberg (seed 37494) | ratio | MB |
| --- | --- | --- | --- | --- | --- | --- |
| bare, to a folder | 5.5, 4.0 | 1 | 2,846 | 4.4, 4.4 | 1 | 2,848 |
| `CREATE TABLE AS` | 5.6, 3.9 | 1.00 | 2,849 | 4.9, 4.7 | 1.09 | 3,077 |
| `INSERT INTO` | 5.5, 4.2 | 1.02 | 2,841 | 4.8, 4.7 | 1.07 | 3,076 |
| overwrite of one given partition | 7.7, 5.6 | **1.40** | 2,768 | 5.7, 5.3 | 1.24 | 2,889 |
| overwrite, partitioned by the click's hour | 15.5, 12.5 | **2.94** | 4,803 | 14.3, 13.6 | **3.17** | 5,035 |

The goal is 1.3, and three figures miss it. Both formats store the partition column in the files, so one given partition is a computed column more; we have not profiled why that
costs so much. By the hour, each tile is cut into 24, which compress worse, and the rows wait in buffers. That was measured before the partitioned writer was made faster, and not again.
Iceberg's files are larger because they use only the encodings that its older readers know.

**Delta's overwrite is slow for a reason of Delta's.** A profile of wall time showed a third of the statement in `filesForScan`, where Delta rebuilds the table's state in 50 tasks to find the files to replace. We began that in a
background thread when our write starts, and gained nothing: Delta 4.5 does it before it writes. The thread was removed. The form `one-row` measures this cost without a join: 1.2 s, of the 1.8 s by which `one-partition` [exceeds the bare write](runs/benchmarks-0.2.md#as-pipelines-write-it).

## Under faults

`harness/run faults sql --seed 11 --episodes 3 --sinks DELTA_TABLE --scenarios LOST_EXECUTORS,SHRINKING,ALL_EXECUTORS` kills executors under a write to HDFS. Its third episode
hung at first: a stage's last task was declined without end, which had nothing to do with the table. With e0f8383a the same seed keeps every promise. The harness's Spark is
too new for Iceberg, whose faults are only those of `CommitContract` and `WriteContract`: a failed task, a failed job, a concurrent commit and a killed driver.

## From dbt

On Spark 4.1, dbt-spark 1.9 ran a `table`, an `append` and an `insert_overwrite` model twice for each format, by hand. All files were ours, and their rows had DuckDB's count and sums.
For Iceberg, make its catalog the default one: under `SparkSessionCatalog` with a Hadoop catalog, dbt did not see the tables, and replaced them in each run.

## A lost commit that was not ours

The first race on S3 lost the other client's commit. It did so with evenjoin switched off too: Delta 4.5 relies on `If-None-Match` if Hadoop says that it can, and the
tests' S3 server ignores that header. The tests now tell Hadoop so. Amazon's S3 is untried.

## The code is in the module `spark`

A module for each format would need a further one to assemble the drop-in jar. Instead the formats are `provided` dependencies, and their packages are loaded only if
the format is there. `ArchitectureTest` keeps each library in its package, and the command line's tests run without either.

Iceberg's tests need Spark 4.1, so `.ci/iceberg` builds the module a second time. That also shows at once when a change uses a newer Spark's API.
