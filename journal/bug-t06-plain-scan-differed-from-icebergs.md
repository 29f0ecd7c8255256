# T6: our scan of an Iceberg table skipped damaged files, and named files otherwise

**How it showed.** Under `spark.sql.files.ignoreCorruptFiles`, a join committed half of its rows where Iceberg's reader fails. `input_file_name()`
gave names that were not the table's.

**Cause.** The plain scan is Spark's file source, which obeys that setting and spells a path as a URI.

**Fix.** The scan's options turn off `ignoreCorruptFiles` and `ignoreMissingFiles`, on the command line too. A scan under `input_file_name()` or its
two siblings stays the format's own.

**Test.** `IcebergWriteSuite.aDamagedFileFailsTheJoinEvenIfSparksOwnSourcesWouldSkipIt` and `aRowsFileHasTheNameThatTheTableGivesIt`.

**Cost.** None, except that a side which asks for its file's name is read by the format.

**Found by** the review of 0.2.0.
