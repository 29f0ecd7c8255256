# `join` changed the precision of a time that Spark had written

**How it showed.** A column of `TIMESTAMP_NTZ(7)` came out as `TIMESTAMP_NTZ(9)`, with the same values. No release had this.
It was noted as a lead during earlier fixes, and then reproduced.

**Cause.** Parquet knows only nanoseconds, and since the fix of T9, Spark's schema in the footer counted only for a list of types that lacked times.

**Fix.** It counts for a time's precision too, if parquet-java or evenjoin wrote all of the table's files. After another program, such as Arrow, the
schema may be stale, and the values may have more digits, which Spark would cut.

**Test.** `UnusualInputsTest.aTimeKeepsThePrecisionThatSparkWroteUnlessAnotherProgramHasRewrittenIt`.

**Cost.** One footer is read again for each writer, and not only for each schema.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
