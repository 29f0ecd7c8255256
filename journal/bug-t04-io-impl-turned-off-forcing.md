# T4: an `io-impl` in the catalog turned off the forcing of metadata

**How it showed.** With `io-impl=org.apache.iceberg.io.ResolvingFileIO`, a power cut after exit code 0 left the table unreadable.

**Cause.** `DurableFileIO` was only the default of that property.

**Fix.** Iceberg's two clients for local disks and HDFS are each replaced by a subclass that forces. Any other client may write elsewhere or
otherwise, and a REST server can choose one too, so it stays. For those, `TableCommit` forces a local metadata folder before the swap, for the
manifests, and after it, for the metadata file.

**Test.** `DurableMetadataTest` records the JVM's calls of `fsync` during a commit with each of three clients.

**Cost.** Two passes of `fsync` over a local table's metadata folder for each commit.

**Found by** the review of 0.2.0.
