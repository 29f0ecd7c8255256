# A refused write left no table

**How it showed.** Under `spark.evenjoin.onWriteFallback=fail` on Spark 3.5, a `saveAsTable` inside `foreachBatch` failed with `UNSUPPORTED_WRITE`, and the old table was gone.
A search for the same kind found a second way, on every Spark version: `REPLACE TABLE ... AS` of an `INTERSECT`, in a catalog that cannot stage a table, such as JDBC.

**Cause.** These commands drop the table and then plan an inner write, which we refused. Before Spark 4.1 the drop comes before any rule, and we recognised that case only
by the outermost running statement, which inside `foreachBatch` is the stream's. Elsewhere we refuse the command itself, but only if its query had a join before it was optimized.

| option | verdict |
| --- | --- |
| Look at all running statements between the outermost and the write. | Another thread's `saveAsTable` would switch the refusal off. |
| Record the command when it is planned, for its thread and for as long as it runs. | Chosen: `DroppedTable`. |
| List the operators that the optimizer turns into joins. | The list differs between Spark versions, and an omission loses a table. |
| Under `fail`, optimize the query of a command that replaces a table. | Chosen: `WriteFallbackReasons.mayRefuseLater`. |

**Test.** `RefusedReplacementTest`. Its `foreachBatch` case shows the fault only before Spark 4.1. Spark 4.3 plans the inner write of `saveAsTable` before the drop, so the `INTERSECT` did no harm there.

**Since then.** The drop is [held back](bug-03-d06-save-as-table-before-spark-41.md), so such a `saveAsTable` is refused in time, and `DroppedTable` is gone.
