# T11: `evenjoin sql` cut times to milliseconds, and failed on a single null

**How it showed.** Two times that differ in their microseconds were printed alike. A row of one null was printed as `null`, or ended in a
`NullPointerException`.

**Cause.** Spark's CSV formats end at milliseconds, and its writer gives no line for a single null.

**Fix.** `CsvLines` prints six digits of a second, or nine if a column has nanoseconds. It adds a last field to each row, and cuts it off again, so a
single null is an empty line.

**Test.** `SqlCommandTest.printsEveryDigitOfATime` and `aSingleNullIsAnEmptyLine`.

**Cost.** The output's times have more digits.

**Found by** the review of 0.2.0.
