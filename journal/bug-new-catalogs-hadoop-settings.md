# An Iceberg catalog's own Hadoop settings did not reach our scan and our writer

**How it showed.** In Spark SQL, a join of a table whose file system only the catalog knew, through `spark.sql.catalog.NAME.hadoop.*`, failed where Spark finishes.
We found it while fixing T3.

**Cause.** We asked the table's `FileIO` for its configuration by Hadoop's interface `Configurable`. Iceberg has one of its own by that name, so we always fell back on the session's.

**Fix.** `IcebergFiles.hadoopOf` asks for Iceberg's `HadoopConfigurable`.

**Test.** `IcebergWriteSuite.aCatalogsOwnHadoopSettingsHoldForOurScan`.

**Cost.** None.
