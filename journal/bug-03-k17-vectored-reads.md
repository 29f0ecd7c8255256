# K17: a site's setting brought back Spark's wrong text

**How it showed.** With `parquet.hadoop.vectored.io.enabled=true`, [Spark's reader](bug-new-sparks-reader-and-sliced-pages.md) gave a join wrong text in 3,000 of 3,000 rows.

**Cause.** The extension changed only the default.

**Fix.** Before each query it turns the setting off in the application's Hadoop configuration and in the session. A query over a reader or a table with that option is refused, since the option would win over both.

**Test.** `VectoredReadsTest`.

**Cost.** Such a site's own scans of an object store send more requests.

**Found by** a review of the known issues.
