# W3: `saveAsTable` with `partitionBy("DAY")` left corrupt metadata

**How it showed.** The column was named `day`. The old table was dropped, and the new one could not be read or written again.

**Cause.** The replacement was built from the definition as the user gave it, and the schema as Spark's analysis had spelt it.

**Fix.** It is built from the analysed definition, and from the stored schema with its `CHAR` and `VARCHAR` types.

**Test.** `AsInSparkWriteTest.saveAsTableSpellsItsPartitionColumnsAsTheQueryDoes`.

**Cost.** None.

**Found by** the review of 0.2.0.
