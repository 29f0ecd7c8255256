# A line of only `""` added a row, or lost one

**Found by** an independent test of the input formats.

**How it showed.** In a table of three columns, the line became a row of nulls under `--select`. In a table of one, `trim=true` dropped it, and `header=false` did at the start of a file.

**Cause.** `CsvRecords` trimmed a line before it decided whether that was blank, and took `""` for blank. The survey then left the file to Spark's parser, which does not.

**Fix.** A line is classified before it is trimmed, and `""` is always a record of one field, and the empty string. A file in which any line of blanks was skipped is not left to Spark.

**Test.** `CsvLinesTest.aQuotedEmptyLineIsARowOfOneField` and `aLineOfBlanksAddsNoRow`. `RoundTripTest` reads random files back through both parsers.

**Cost.** A file with a line of blanks is not split among tasks.
