# False statistics dropped rows in a query that is not written

**How it showed.** A filter over files of an unknown writer with false bounds counted 0 rows of 4.

**Cause.** Only the pinned inputs of a write went through `TrustedPushdown`.

**Fix.** `SparksParquetScans` gives every filtered scan of Spark's plain Parquet format that reader. The second version of Spark's file sources, Hive's reader, table formats and other engines have readers of their own, and are not covered.

The first version also read Arrow's files whole. An independent test showed plain queries that then failed on values which Spark skips, so the bounds of their flat columns count again.

**Test.** `SparksOwnScanTest.theBoundsOfAnUnknownWriterSkipNothing`.

**Cost.** One more read of the footer for each split. Files of [other writers](whose-statistics.md), including DuckDB, are read whole, and can fail in that way.

**Found by** reading the first fix.
