# Other people's tables

**Problem.** Every test table had been written by DuckDB or Spark, under tidy names, in a UTF-8 shell. We followed the README
as a new user, with 35 tables from pandas, Polars, Arrow and DuckDB and 82 pairs of key types, and compared with DuckDB's
own reading. The engine made no mistake. The command line, in what it handed to the engine, made six.

| input | what was committed | did `verify` see it? | now |
| --- | --- | --- | --- |
| folders `zip=007` and `zip=7` | one value, 7 | no: it copied Spark's guess | text |
| `city=Z%C3%BCrich`, as Arrow, Polars and DuckDB write it | `ZÃ¼rich`, which matched nothing | not tried alone | decoded as UTF-8 |
| a file named `_u.parquet` | no rows | yes | refused |
| a folder with a `_delta_log` | every file, whatever the log says | no: it lists the same files | refused |
| `--where "city = 'Zürich'"` under `LC_ALL=C`, as in cron | no rows | no: the manifest had the spoilt text | the launcher picks UTF-8; a spoilt letter is refused |
| keys of `DECIMAL(38, 0)` and `DECIMAL(38, 20)` | 0 matched 0.4 | no: DuckDB rounds too | refused |

**Wrong guess.** We took `verify` for an independent judge. It is one of the join, but not of what an input means: it shares
the listing and the options, and had been taught Spark's reading of folder names so that the two would agree. They still
share the choice of a partition column's type, which therefore has a test of its own.

**A partition column's type.**

| option | why not |
| --- | --- |
| Spark's guess | merges `007` with `7` |
| always text | loses nothing, but `month=1` could not be joined with a number |
| a type only if it prints every value as it was spelt | `month=01` would be text, and such tables are common |
| **that, and numbers also where all values have two digits** | chosen: no two values can merge. A code such as `01` does lose its zero |

**Who lists the files.** Handing Spark our own listing would save its second one, but only Spark's has the blocks' hosts,
by which scans are placed. So Spark lists, we say what the folder names mean, and the job fails if the two listings differ.

All this is the command line's. A query in Spark SQL keeps Spark's meaning, since it must give Spark's rows.
