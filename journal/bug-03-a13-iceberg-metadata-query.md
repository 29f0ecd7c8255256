# A13: a filter on Iceberg's table `files` failed

**How it showed.** Planning failed with `INTERNAL_ERROR` if the filter matched no manifest.

**Cause.** A scan counted as one of data if all its tasks were, which is true of no tasks.

**Fix.** The table's class says whether it is a table of metadata.

**Test.** `IcebergWriteSuite.aFilterMayMatchNoManifestOfATableWithDeletes`.

**Cost.** None.

**Found by** an independent test of table formats.
