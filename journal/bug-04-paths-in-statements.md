# Statements read folders otherwise than `join` does

**Found by** an independent test of the clients. Stock Spark and version 0.3 give the same wrong rows.

## A table format's folder was read as plain Parquet

**How it showed.** A batch declared a Delta table's folder `USING parquet`. After one overwrite of that table, a join committed 4 rows for 2. A path in a query of `sql` did likewise.

**Cause.** Only the tables of `join` and `--table` passed through `TableLogs`.

**Fix.** The files that a statement scans pass through it too, and so do the paths of `sql`. A reader that follows a log, such as Spark's of a stream's whole output, is not concerned.

An independent test found that the first version failed `sql` on `BETWEEN` over a partition column, since it evaluated the filters of a plan that was not yet optimized. `sql` now checks all folders of a path.

**Tests.** `StatementInputsTest.aFolderIsRefusedIfOnlyALogKnowsItsFiles`, `SqlCommandTest.aPathIsRefusedIfOnlyALogKnowsItsFiles` and `thePartitionsOfAPathMayHaveAnyFilter`.

**Cost.** A statement asks for four names in each folder that it scans, and in those above. That was not timed.

## Partition values and mixed types are Spark's

This is open. Spark takes each escaped byte of a folder's name for a character, makes `k=01234` a number, and reads all files with the types of one. A join gave 1 row for 2, 4 for 2, and 1055 for 10.55.

| try | outcome |
| --- | --- |
| `spark.sql.sources.partitionColumnTypeInference.enabled=false` | The leading zero stayed, and the other two cases were still wrong. It would turn every inferred partition column into text, and so change the results of sound batches. |
| `spark.sql.parquet.mergeSchema=true` | The mixed types kept the whole batch from starting, with "Failed to create plan for direct query on files". It reads every footer of every table, and changes the columns of `SELECT *`. |
| Refuse a scanned folder that has an escape beyond ASCII. | Not built. A filter `k = 'Köln'` prunes just that folder, and a check of all folders would refuse the sound `k = 'Paris'`. |
| Give statements the listing and the footers of `join`. | Not built. It is the real fix, but the catalog's partitions and the checks for concurrent commits depend on Spark's own listing. |

`StatementInputsTest.aStatementReadsParquetAsAJoinDoes` shows all three.

## `sql` does not check a path of CSV or JSON

This is open, and no fix was tried. `StrictReads` would have to rewrite the query's plan, as it does a statement's. `SqlCommandTest.aCutRecordInAPathFailsTheQuery` shows it.

## Two gaps of the last fixes

An independent test of the fixes found both. They are explicit failures, and have had no fix tried and no test.

- For its digest, `join` leaves out each part of a filter that it cannot evaluate yet, and evaluates the others on all partitions. A cast then meets the values that its guard excludes. 0.3 fails on such a filter too.
- `sql` checks all folders of a path for a log, so it refuses one whose log lies in a partition that the query prunes.
