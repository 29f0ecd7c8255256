# W25: a colon in the output's name failed the commit on S3

**How it showed.** Every write to `s3a://lake/2027-01-05T10:00:00` failed at its commit.

**Cause.** `Path.suffix` parses the folder's name again, and takes what precedes a colon for a scheme.

**Fix.** `Location.child` builds the path, in the commit and in `CatalogPartitions`, `FolderTarget` and `AppendComparison`.

**Test.** `ObjectStoreRaceTest.aFolderMayHaveAColonInItsName`.

**Cost.** None.

**Found by** the review of 0.2.0.
