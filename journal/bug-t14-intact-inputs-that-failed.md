# T14: three kinds of intact input failed on the command line

**How it showed.** A list of nanosecond timestamps was called corrupt. An Iceberg table with equality deletes on a column that was later dropped could
not be read. A filter on `_metadata` ended in a `ClassCastException`, and a condition on it in `None.get`.

**Cause.** Spark 4.3's vectorized reader fails on such a list. The deletes' columns were looked up in the current schema alone. Spark puts a
projection over a filter that reads a hidden column, and changes that column's type while planning, so that we no longer found it.

**Fix.** `ParquetTable` turns off the vectorized reading of nested columns for a session that reads such a list. `LiveRowReader` knows the fields of
all the table's schemas. `FixedQuery` looks for the filter, and `SideLayout` knows a column by its id.

**Test.** `UnusualInputsTest.aListOfNanosecondTimestampsIsRead` and `anExpressionMayReadAFilesMetadata`;
`PinnedTableTest.deletesByAColumnThatWasDroppedStillCount`.

**Cost.** A command that reads such a list reads all nested columns row by row.

**Found by** the review of 0.2.0.
