# An attempt to break the fixes of N1, N2, N5 and N6

Each suspicion was run on the command line or in PySpark 4.3, against values computed in Python or from a copy without statistics. [The main job](runs/other-writers.md) was exact.

| input | what happened | fix |
| --- | --- | --- |
| pyarrow's ORC, on a machine in Berlin | Timestamps moved by an hour, and a filter lost a row. | `OrcRows` |
| its date 0001-01-01 | It became 0001-01-03. | `OrcRows` |
| its nanoseconds | Two timestamps became equal. | an error |
| its fractions of a second before 1970 | `BAD_CONDITION` | `OrcValues` |
| the CSV prices `9` and `10.50`, under `p > cap` | They compared as text, so the wrong row passed. | They are decimals now. Numbers that remain text cannot be ordered (`NumbersAsText`). |
| the CSV line `"""",893,",x"`, without its first column | Spark's parser gave a part of the third field for the second. | Commons CSV reads such a file. |
| a NUL in a CSV with CR line ends | It was dropped. | likewise |
| `(id, 0D) IN (SELECT k, x ...)`, and NaN | 400 rows for 800, and 600 for 934 | The subquery hides its column. |

`verify` had approved the first three and the prices, since it shared ORC's defaults and the inferred types.

**Options.**

- ORC's calendar has a Hadoop setting, but it depends on each file's writer, and reading in UTC has none. Setting the JVM's zone would not reach another cluster's executors. So such files get a reader of their own, row by row.
- Reading ORC's timestamps as nanoseconds would keep them, but Parquet's nanoseconds cannot hold the years 1 and 9999, which are common placeholders.
- A search for nanoseconds on the driver came first. It read each timestamp twice, with a reader that fails on Arrow's negative fractions. The tasks' check replaces it.
- Refusing every column such as `9.5`, `10.50`, `NA` would stop jobs that only copy it. Only ordering it is wrong, so only that is refused. The check does not see through a function such as `trim`.

**What held.** 46 filters on floats over pyarrow, Polars, DuckDB, Bloom filters and delta-rs, where stock Spark got up to 17 wrong. Iceberg's name mappings after renames and promotions, and partitions of eight types.
Widened integers, decimals, floats, structs and maps. JSON by line and as an array. After the fixes, 12,000 random CSV rows in 300 files.

**A wrong guess.** Two filters seemed wrong on every input. The expected counts were at fault: among 46 `count_if`s, stock Spark 4.3.0 gave 0 for `x = 0.0`, and `sum` gave 800.

**What is left.**

- A DataFrame that is filtered and cached before the join has Spark's rows: 800 for 1,134. `UncoveredValuesTest` has the expected failure. Restating every query's filters would fix it, and slow queries that have no join.
- Nanosecond beside microsecond timestamps in one folder are refused. So is an Iceberg table with a `time` column.

**Costs.** These are rough wall times of `evenjoin sql` on eight cores of a busy machine. A query of three rows took 8.1 s there.

| query | seconds | beside |
| --- | --- | --- |
| three aggregates over one CSV of 213 MB and 5 million rows | 33.2, 31.9 | DuckDB 2.0, in its own process and with types from a sample: 0.8, 0.5 |
| `x > c` on 30 million sorted doubles of Parquet, which skips nothing | 9.3, 8.6 | the same filter on whole numbers, which skips: 6.8 |

The CSV's time was not profiled. The survey, which has one core for each file, is the likely cause.

## Figures that a subquery renames

The mark on a CSV's column of figures was lost once a subquery named an expression over it, so `SELECT max(w) FROM (SELECT trim(v) AS w ...)` gave 9 for 10.
`NumbersAsText` now follows text through aliases, unions, CTEs, generators and subqueries. A column that also holds words is simply text, as it is for Spark and DuckDB.

## Surveying one large CSV on all cores

One core [surveyed 14 MB a second](runs/cost-since-4dc6c761.md). A sample would be faster, but would miss the late value that decides a type. So `CsvSurvey` cuts an uncompressed file at line ends, into ranges of 4 MB.
A cut may fall inside a quoted field, but the range before it then ends in an open quote. If any range fails, the file is read again from its start, which also gives the error its true line.
In one profile of 700 MB on a busy machine, the survey took about 65 of 203 CPU seconds, and Spark's own parser 77. JSON still takes one core for each file.
