# T8: Iceberg keys that are not UTF-8 matched each other

**How it showed.** Once a column had been added, a self-join of 12 Latin-1 keys gave 102 rows. The copy that `verify` makes had the same fault, and so
had equality deletes.

**Cause.** Iceberg's row reader decodes text to Java strings, which turns all such bytes into U+FFFD.

**Fix.** `LiveRowReader` has Iceberg read Parquet's text as bytes, and `RawText` carries them to Spark, through equality deletes, and into the copy.
Iceberg's Avro reader always decodes, so an Avro file with U+FFFD in its text is an error. DuckDB takes no such text, so `verify` says that it cannot
read the table.

**Test.** `PinnedTableTest.textThatIsNotUtf8KeepsItsBytesInRowsDeletesAndCopies` and `avroIsReadUnlessItsReaderMayHaveReplacedBytes`.

**Cost.** The row reader copies each record once more, and no longer decodes text; it was not measured. An Avro file that really has U+FFFD is refused
too.

**Found by** the review of 0.2.0.
