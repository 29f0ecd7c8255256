# The line `sep=;` of one file dropped a row of each other file

**Found by** an independent test of the input formats.

**How it showed.** Under `header=false`, a folder gave 7 of 9 rows, and `verify` approved.

**Cause.** The first file's dialect was taken for all. Its separator was too, so that `b;2,5` in a later file became `b;2` and `5`.

**Fix.** `CsvDialect` looks at each file, and refuses a table whose files disagree. The line now also names separators other than the usual four.

**Test.** `CsvLinesTest.takesNoFilesSeparatorLineForAnothers` and `takesNoFilesSeparatorForAnothers`.

**Cost.** The survey opens each file once more.
