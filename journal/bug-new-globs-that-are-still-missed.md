# Some globs still miss a partition, or read part of an append

**How it showed.** A tester of the fixes [for globs](bug-new-glob-misses-a-partition.md) killed a driver between the two renames of an overwrite of `d/eu/day=1`. A join of `d/*/day=1` then committed 250 rows of 500.
A recursive read of `d`, and a table whose path is a glob of files, lacked the partition too. After a kill in an append, a glob of files that was named by `spark.table` or `IDENTIFIER` gave 540 rows, where 40 or 1,040 are right.

**Cause.** `RestorePaths` looks only in the tables that the glob did match. `PathPatterns` finds a glob in the text of the SQL, which these two forms do not have as it expects.

**Still open.** No fix has been tried yet. For the first, expand the glob without its partition folders, and restore those tables.

**Test.** `InterruptedOverwriteTest.soDoesAGlobOverSeveralTables` and `ReadWholeCommitsTest.norDoesAGlobOfFilesThatIsNamedByAnExpression`, both expected failures.

**Cost.** None so far.
