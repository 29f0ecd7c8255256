# False statistics dropped rows in a query that is not written

**How it showed.** A filter over files of an unknown writer with false bounds counted 0 rows of 4.

**Cause.** Only the pinned inputs of a write went through `TrustedPushdown`.

**Fix.** `SparksParquetScans` gives every filtered scan of Spark's plain Parquet format that reader. The second version of Spark's file sources, Hive's reader, table formats and other engines have readers of their own, and are not covered.

**Test.** `SparksOwnScanTest.theBoundsOfAnUnknownWriterSkipNothing`.

**Cost.** One more read of the footer for each split. Files of [writers that are not wholly trusted](whose-statistics.md) are read whole.

**Found by** reading the first fix.
