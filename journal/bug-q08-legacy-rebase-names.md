# Q8: on Spark 3.5, the older names of the rebase settings were ignored

**How it showed.** With `spark.sql.legacy.parquet.datetimeRebaseModeInWrite=LEGACY`, we stored old dates in the new calendar.

**Cause.** We looked the settings up by their present names alone.

**Fix.** The names come from Spark's own entries, with their alternatives. Such a write is Spark's, as it is under the present name.

**Test.** `AsInSparkWriteTest.theOlderNamesOfTheRebaseSettingsCount`, which has the older names on Spark 3.5.

**Cost.** None.

**Found by** the review of 0.2.0.
