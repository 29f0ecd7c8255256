# N5: tables whose files differ in type

**Problem.** pandas and Dask choose a column's type file by file. `StoredColumns` merged every column of every footer with Spark's strict merge.
So `join` refused a folder for an empty part, for a column of Arrow's null type, or for 32-bit beside 64-bit keys, even if the job did not read the column. The message named none.

**Which columns count.** The table is opened before the job's expressions are analysed, and a batch shares it between jobs.

| option | outcome |
| --- | --- |
| Find the job's columns from the text of its options | Rejected: a second resolver of names, and none for `sql`. |
| Drop a bad column from the table | Rejected: `left.*` would silently lose it. |
| Keep it, with the error in its metadata, and check the analysed plan | Chosen (`UnreadableColumns`). `sql` checks the optimized plan, in which `SELECT *` of a subquery is pruned. |

**Which types widen.** Those of Spark 4's reader (`Widening`). All types of a column are judged at once, since merging in pairs depends on the order of the files:
int, float and double have a common type, and int and float alone have none. BIGINT beside DOUBLE is refused, though pandas makes it whenever one part has a NaN:
DuckDB reads it, but rounds 2^53 + 1. A file without rows, and a column of the null type, decide nothing.

**How they are read.** Giving Spark the wide schema is not enough. Its reader has no conversion from the null type, which is stored as INT32, to text.
`FileSchemas` reads such a file in its own types, without pushed filters, and casts each row. Tables whose files agree take the same path as before.
evenjoin's own reader still takes 32-bit numbers as 64-bit ones. Any other widened column goes through Spark's reader; that was not timed.

**What failed.** The first version built all readers from one Hadoop configuration. Spark writes the requested schema into it, and an embedded broadcast does not copy it,
so every reader got the last schema: "has the column [k] as INT64, which Spark cannot read as int".

**Verifying.** DuckDB's `union_by_name` lets an empty file decide a type, and `--on-workers` took all types from the first file. `verify` now reads the footers with parquet-java,
takes the types from one file of each schema that has rows, and casts each task's files to them.

**Tests.** `DifferingFilesTest`.
