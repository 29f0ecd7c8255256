# The files of a transactional Hive table were read as its rows

**Found by** following a lead of an independent test of the input formats.

**How it showed.** A folder of such files was opened without an error. Their rows are events, deletions among them. The test's file has Hive's columns, but Hive did not write it.

**Cause.** Nothing told them from other ORC files.

**Fix.** `OrcTable` refuses a file that has exactly the six columns of that format.

**Test.** `OrcFilesTest.refusesATransactionalTableOfHive`.

**Cost.** None.
