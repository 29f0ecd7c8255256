# `dateFormat` also applied to inferred columns

**Found by** an independent test of the input formats.

**How it showed.** With `yyyy-dd-MM` for a declared column, another column's 2027-01-05 was committed as 1 May. With `dd.MM.yyyy`, the sound file failed.

**Cause.** Spark's reader has one pattern for each type, and `verify` had too.

**Fix.** Each column gets its own converter, with the patterns only if it is declared. If a pattern would reach an inferred column, `CsvRecords` reads the table in place of Spark.

**Test.** `DeclaredTypesTest.aPatternLeavesInferredColumnsAlone` and `OtherFormatsTest.verifiesUnquotedAndTrimmedFilesWithTwoKindsOfDate`.

**Cost.** Such a table's files are not split among tasks.
