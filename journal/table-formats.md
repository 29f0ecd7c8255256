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

## A lost commit that was not ours

The first race on S3 lost the other client's commit. It did so with evenjoin switched off too: Delta 4.5 relies on `If-None-Match` if Hadoop says that it can, and the
tests' S3 server ignores that header. The tests now tell Hadoop so. Amazon's S3 is untried.

## The code is in the module `spark`

A module for each format would need a further one to assemble the drop-in jar. Instead the formats are `provided` dependencies, and their packages are loaded only if
the format is there. `ArchitectureTest` keeps each library in its package, and the command line's tests run without either.

Iceberg's tests need Spark 4.1, so `.ci/iceberg` builds the module a second time. That also shows at once when a change uses a newer Spark's API.
