# M3: a scan of 100 columns left the shuffle no memory

**How it showed.** 100 BIGINT columns failed on four cores and 2 GB, where Spark finishes.

**Cause.** Each column fetched a megabyte ahead and kept that buffer, and kept its dictionary page beside the numbers that it had decoded from it.

**Fix.** The columns of a scan share 16 MB to fetch ahead, and a column lets go of a buffer that is far over its share. A dictionary of numbers drops its page. What remains for each column is its current page and its dictionary, whose sizes the file's writer chose.

**Test.** `SplitReaderTest.manyLongColumnsShareWhatIsFetchedAhead`.

**Cost.** A table of over 16 columns is read in smaller pieces.

**Found by** the review of 0.2.0.
