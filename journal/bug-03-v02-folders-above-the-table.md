# `verify` took values from folders above the table

**Found by** an independent test of Parquet files and of `verify`.

**How it showed.** Under `region=emea/clicks/day=1`, every row got the region `emea`, and an exact result was called wrong. It also failed on a partition value with `?`, and on the year 10000.

**Cause.** DuckDB parsed each file's whole path for partitions.

**Fix.** `DuckDbScan` turns that off, and joins each file with the values of its own folders.

**Test.** Two cases of `ExactResultsTest`.

**Cost.** `verify` now shares the job's decoding of folder names.
