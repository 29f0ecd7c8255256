# With a site's own `io-impl`, Iceberg's metadata was forced only after the commit

**Found by** an earlier check of durability.

**How it showed.** By reading: a power cut just after the swap could leave the catalog pointing to a lost file. On HDFS the file was never forced.

**Cause.** The catalog writes the file and swaps its pointer in one call. Only Iceberg's own two clients were replaced by ones that force.

**Fix.** `ForcingFileIO` wraps the site's class, and forces each local file when it is closed, and each HDFS file just before. Replacing the class would have lost whatever the site's does.
A metadata file that a REST server writes is the server's, and no client can force it before that server commits. Nor can a client wrap an `io-impl` that the server overrides.

**Test.** `DurableMetadataTest`, on a local disk.

**Cost.** One sync for each metadata file.
