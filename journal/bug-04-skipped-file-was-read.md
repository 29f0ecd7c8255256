# A query failed on a file that stock Spark skips

**How it showed.** A cast failed on a value in a file of DuckDB, Polars or fastparquet, whose statistics rule out the query's filter.

**Cause.** [We distrust those statistics](bug-03-statistics-in-sparks-scan.md), so Spark's scan read all rows and columns.

**Fix.** `SkippedRows` asks parquet-java what Spark's reader would skip, and applies the same predicate to those values. If none matches, the split is read as in stock Spark. Otherwise it is read whole, since Spark would lose a row.
That covers bounds, dictionaries, page indexes and Bloom filters alike.

Counting the matches with two of Spark's own readers would need no parquet-java, but each reader costs the driver a broadcast in every filtered scan.

**Test.** In `SparksOwnScanTest`: `anUnknownWritersBoundsSkipWhatProvesToHaveNoMatch` and `soDoThoseOfItsPages`.

**Cost.** Each split of such a file is opened twice more. The filter's columns of skipped rows are decoded one row at a time, and their other columns no longer at all.

**Found by** an independent comparison with stock Spark.
