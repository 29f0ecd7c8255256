# A1: false statistics dropped rows

**Found by** an independent test of Parquet inputs.

**How it showed.** A join under a window committed 0 of 751,021 rows. fastparquet had stored the bounds 9 to 14 for a categorical with the values 0 to 23. A side's filter lost rows in the same way.
The search for the same mistake found three more places: Spark's reader under `evenjoin sql`, the statistics of copied chunks, and DuckDB in `verify`.

**Cause.** Each of them believed any footer.

**Fix.** [One list of trusted writers](whose-statistics.md). Copied chunks get computed statistics, and `verify` uses none.

**Tests.** `FalseStatisticsTest`, of which eight cases fail without the fix, `ForeignFilesTest`, and `CopyingWriterTest.copiedChunksGetTheStatisticsOfTheirValues`. The latter replaces two tests that expected copied floats to have no bounds.

**Cost.** Files of untrusted writers are read whole. Copying decodes the key columns twice, and finds the bounds of each flat column.
