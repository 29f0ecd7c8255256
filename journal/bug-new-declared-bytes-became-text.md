# Under `binaryAsString`, a binary column of Spark's own files became text

**How it showed.** At a site with `spark.sql.parquet.binaryAsString`, `join` wrote such a column as text that is not UTF-8, which DuckDB refuses to read.
Spark keeps it binary. No release had this.

**Cause.** Since the fix of T9, Spark's schema in a footer counts only where it agrees with Parquet's, and under that setting all bytes looked like text.

**Fix.** Under that setting, bytes in Spark's schema agree with text.

**Test.** `UnusualInputsTest.bytesThatSparkHasDeclaredStayBytesWhereOthersAreText`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
