# `verify` ignored Spark's legacy calendar

**Found by** an independent test of Parquet files and of `verify`.

**How it showed.** An exact result with the date 0001-01-01 was called wrong.

**Cause.** DuckDB does not know the keys by which Spark marks a Julian file.

**Fix.** `LegacyCalendar` shifts such a file's dates by a formula, and its instants by Spark's table for the writer's zone. A zone that the table lacks counts as UTC, so an instant before 1900 can then still give a false mismatch.

**Test.** Two cases of `ExactResultsTest`.

**Cost.** None for other files.
