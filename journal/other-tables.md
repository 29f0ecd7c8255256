# Reading tables that pandas, Polars, Arrow and DuckDB wrote

**Decision.** The command line reads partition folder names by its own rules, under which no two values can merge. It refuses an
input whose meaning is in doubt, such as a Delta table or a hidden Parquet file. Queries in Spark SQL keep Spark's meaning.

**Since 0.1.** A file that appears between the two listings [no longer fails the job](input-versions.md).

## The problem

Every test table had been written by DuckDB or Spark, under tidy names, in a UTF-8 shell. So we followed the README as a new user
would, with 35 tables from pandas, Polars, Arrow and DuckDB, and 82 pairs of key types. We compared the results with DuckDB's own
reading of the tables. The join made no mistake. But the command line made six, in what it handed to the join.

| input | what was committed | did `verify` see it? | now |
| --- | --- | --- | --- |
| folders `zip=007` and `zip=7` | one value, 7 | no: it copied Spark's guess of the type | read as text |
| `city=Z%C3%BCrich`, as Arrow, Polars and DuckDB write it | `ZÃ¼rich`, which matched nothing | not tried alone | decoded as UTF-8 |
| a file named `_u.parquet` | none of its rows | yes | refused |
| a folder with a `_delta_log` | every file, whatever the log says | no: it lists the same files | refused |
| `--where "city = 'Zürich'"` under `LC_ALL=C`, as in cron | no rows | no: the manifest had the garbled text | the launcher picks UTF-8, and a garbled letter is refused |
| keys of `DECIMAL(38, 0)` and `DECIMAL(38, 20)` | 0 matched 0.4 | no: DuckDB rounds too | refused |

**Wrong guess.** We took `verify` for an independent check. It is independent of the join, but not of how an input is interpreted.
It shares the file listing and the options, and it had been taught Spark's reading of folder names so that the two would agree.
They still share the choice of a partition column's type, which therefore has a test of its own.

## A partition column's type

| option | why not |
| --- | --- |
| Spark's guess | It merges `007` with `7`. |
| Always text | That loses nothing, but `month=1` could not be joined with a number. |
| A type only if it prints every value as it was spelt | `month=01` would be text, and such tables are common. |
| **That, and also a number where all values have two digits** | Chosen: no two values can merge. A code such as `01` does lose its zero. |

## Who lists the files

Handing Spark our own listing would save a second one. But only Spark's listing has the hosts of the HDFS blocks, by which scan
tasks are placed. So Spark lists the files too, we say what the folder names mean, and the job fails if the two listings differ.

All this applies only to the command line. A query in Spark SQL must give Spark's rows.
