# An overwrite left the old rows in a folder that was escaped as UTF-8

**How it showed.** DuckDB had written `t/site=M%C3%BCnchen`. `join --partition site=München --overwrite` succeeded and made `t/site=München` beside it. So did an `INSERT OVERWRITE` of that partition.
DuckDB and `evenjoin sql --table` then gave the old rows and the new.

**Cause.** `PartitionSpellings` decoded folders' names as Spark does, which makes a letter of each byte: `MÃ¼nchen`. A catalog has the folder under that value too.

**Fix.** If a replaced partition has a letter outside ASCII, it also reads the folders' names as UTF-8, with or without a catalog, and the write fails with `OUTPUT_EXISTS`.

**Test.** `JoinCommandTest.refusesAPartitionThatExistsEscapedAsUtf8` and `OrderTest.soIsOneWhosePartitionIsEscapedAsUtf8`.

**Cost.** Such an overwrite lists the folders on the way to its partitions once more. It is refused where Spark alone, to which the two folders are two values, would have gone on.

**Found by** an independent test of [the fix for other escapes](bug-new-partition-that-another-program-escaped.md).
