# A result stored the mark of inferred text

**Found by** a look at the footers of results, after the mark had been extended to more columns.

**How it showed.** After `--select "zip AS renamed"`, a later job could not order that column of the Parquet result. The error advised `schema`, which Parquet does not take.

**Cause.** The mark is a column's metadata. `join` removed it from plain columns, but Spark also copies it to an alias and to a struct's field.

**Fix.** `JoinQuery` removes it from every selected value. The mark has a new key, so the results of 0.3.0 that store the old one are ordinary text again.

**Test.** `OtherFormatsTest.aResultsTextMayBeOrdered`.

**Cost.** None.
