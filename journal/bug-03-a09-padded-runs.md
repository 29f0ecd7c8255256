# Spark 3.5 could not read a result with pages that were copied from DuckDB

**Found by** an independent test of Parquet files and of `verify`.

**How it showed.** A write succeeded, and reading it failed with "Invalid bit-packed run: 32 groups in a page declaring 200 values".

**Cause.** DuckDB pads each bit-packed run to 256 values. Spark 3.5 refuses a run that is more than seven values longer than its page, or that lacks bytes. Our decoder accepts both, so such pages were passed on.

**Fix.** `PaddedRuns` walks the runs of each copied page, and rewrites a last run of either kind, whoever wrote it. Only a huge streamed page of 256 values or more is not walked.
Dropping DuckDB from the known writers would have covered only that writer. A least size for row groups would have missed a short last page, which no footer shows.

**Test.** `ForeignFilesTest.sparkReadsASmallRowGroupThatWasCopiedFromDuckDb`, on Spark 3.5.

**Cost.** One pass over the headers of a page's runs. A mended page is compressed again. A huge page of under 256 values is held whole in memory. None of this was timed.
