# Trying 0.2 as a new user

An independent test followed the docs three times, with a release built just after `3f7ed484` and a clone of `0a376abe`, and made a newcomer's mistakes on purpose.
No row was wrong. The stumbles below are mended in `8a21c5f4` and `fef04ff8`. The machine was busy, so no time here is a benchmark.

## With pip and a notebook

A new environment with the wheel and Jupyter ran the README's example in a real kernel. A browser showed the report inside the notebook.

| stumble | now |
| --- | --- |
| The example's `explain` showed nothing, since it was not its cell's last value. Nothing said where its tables come from. | It is printed, and the README names the command. |
| Running the first cell again warned that Spark must be stopped. | The warning comes only if Spark runs without the extension. |
| Our errors came inside Java's stack trace, and a wrong argument gave an `AttributeError`. | Each is one sentence or two. |
| `evenjoin verify` of the notebook's result said "--how '' is not a kind of join". | It says that it cannot repeat Spark SQL. |

Left as it is: `explain` makes Spark warn of a task of 3 MB; and with one worker, the report's two charts of the load show nothing.

## With YARN and an existing pipeline

A stock PySpark 3.5.10 ran on Hadoop 3.5's daemons, with four executors and a Hive metastore. Its script wrote two days of `nightly` 0.1 by
`INSERT OVERWRITE ... PARTITION`, and then the second day again. It ran without the jar, and then unchanged with it. Each day had the same count and the same
sum of its rows' hashes, and each table the same partitions. So did a second trial, with the jar of `a7eb4fc4`.

| table | rows a day | with the jar |
| --- | --- | --- |
| a static partition, with computed columns | 56,196,238 | our write; 63 MB for both days, against 538 |
| 202 dynamic partitions a day, under a window | 4,134,031 | our write; 51 MB against 67, but in **1.7 times as many files**, and not clearly sooner |
| an aggregate, as ORC | 19,996 | Spark's plan, with the reason; yet 1 to 5 s slower each time, which we did not examine |

The jar of another line logged its one warning. The command line then ran on the same site, in client and in cluster mode.

| stumble | now |
| --- | --- |
| **Every join of the command line failed** if `spark-defaults.conf` had `spark.log.level`, `spark.driver.log.localDir`, a default catalog, or a committer whose jar we lack. | It leaves those out, and `YarnIT`'s site has them. |
| A batch's new Hive table with a `TIMESTAMP_NTZ` failed after its join, said to run it again, and left its files. | The statement's check refuses it: `.ci/hive-batch`. |
| For a local path, the error offered only `evenjoin cluster put`. For `s3://`, it did not name `s3a://`. | It names `hdfs dfs -put`, `file:` and `s3a://`. |
| The docs promised a manifest, and so a report, for every write. An overwrite of partitions has none. | They say so, and explain the log's "Lost task" for a declined one. |

## With a fresh clone on two cores

With an empty Maven repository, `./evenjoin demo` took 211 s and left 657 MB in it. Then came the README's commands in the clone, and 25 wrong or unusual ones.

| stumble | now |
| --- | --- |
| **The README's four commands for a cluster failed,** since their folder `cluster` is also a module. CI ran them in an empty folder. | It is `trial`, and `.ci/readme` runs among a clone's files. |
| `./release` failed beside another first build, which was writing the same jar of Scala's compiler. | It has a cache of its own. |

## From dbt

[Earlier runs](../catalog-tables.md#how-it-is-tested) had only the models `table`, `append` and `insert_overwrite`. Now dbt-spark 1.11.0, with dbt-core 1.11 and Spark 4.1.4, ran
seven models for two nights, with the jar and without. The tables were small (`nightly` 0.003, and 0.01 for the first column), so `minJoinBytes` was lowered and
broadcasts were off. Each table had stock Spark's count and sum of hashes. The files' footers say who wrote them:

| model | Parquet on S3Proxy | Hive on HDFS | Delta, on both | Iceberg, on both |
| --- | --- | --- | --- | --- |
| `table` | ours | ours | ours | ours |
| `table`, partitioned | ours | **Spark's** | ours | ours |
| `append` | ours | ours | ours | ours |
| `insert_overwrite` | ours | ours, after a first night of **Spark's** | ours | ours |
| `insert_overwrite` that reads its own table | **Spark's** | ours | ours | ours |
| a static partition | ours | ours | ours | ours |
| `REPLACE WHERE` | | | ours | |

Those of Spark's are [stated limits](../../docs/writes.md). dbt-spark has no strategy for the last two rows, so they used a materialization of
our own that runs the model's statement. `insertInto` and `saveAsTable` are no SQL, and have not run from dbt. The newest dbt-core could not be installed.
