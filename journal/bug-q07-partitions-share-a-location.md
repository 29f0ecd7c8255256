# Q7: two partitions with one location both got the value of one

**How it showed.** A table had `day='latest'` at the location of `day='2027-01-04'`. All rows of both came out with the same day.

**Cause.** `ScanListing` listed the file twice, but kept its partition values in a map by file.

**Fix.** An `InputFile` has an `occurrence`, so each entry of the listing is a key of its own.

**Test.** `UnusualQueriesTest.twoPartitionsMayHaveOneLocation`.

**Cost.** None.

**Found by** the review of 0.2.0.
