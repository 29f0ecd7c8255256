# `join` filled in a column's default from another file's footer

**Found by** an independent test of Parquet files and of `verify`.

**How it showed.** After `ADD COLUMN weight INT DEFAULT 7`, older rows got 7, where the manual and `verify` expect null.

**Cause.** `StoredColumns` kept the metadata of Spark's fields.

**Fix.** It drops the default. Teaching `verify` about it was the other choice, but a footer may be stale, and files may disagree.

**Test.** `ExactResultsTest.aColumnMayHaveADefault`.

**Cost.** To get the default, read the table by its name in SQL, or use `coalesce`.
