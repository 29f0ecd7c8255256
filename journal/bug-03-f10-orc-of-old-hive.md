# ORC files with Hive's `_col0` names shifted their columns

**Found by** an independent test of the input formats.

**How it showed.** Beside a file of `id`, `tax` and `cost`, the `_col1` of an old file became its tax. Such a folder also failed at random with `CORRUPT_INPUT`.

**Cause.** The table's columns are merged by name, but Spark maps a file of such names by position. By reading, the random failure is a race: Spark's tasks write the schema to read into one shared Hadoop configuration, and it differs between the two kinds of file.

**Fix.** Unless such a file has exactly the table's columns, `OrcRows` reads it, by name. So Spark's reader never gets both kinds in one table. If Spark wrote such a file and it has times, which only Spark's reader takes as Spark meant them, the table is refused.

**Test.** `OrcFilesTest.theColumnsOfOldHiveKeepTheirNamesBesideNewerFiles` and `theColumnsOfOldHiveDoNotSwap`.

**Cost.** Such a table is read row by row.
