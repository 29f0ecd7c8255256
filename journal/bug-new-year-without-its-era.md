# Under the legacy parser, `evenjoin sql` printed a year without its era

**How it showed.** With `spark.sql.legacy.timeParserPolicy=LEGACY`, the year -5 was printed as 0006.

**Cause.** `CsvLines` prints through Spark's `to_csv`, whose legacy formatter takes `yyyy` for the year of the era. That formatter also has the Julian calendar, which lacks ten days of
October 1582, and it knows no offset with seconds.

**Options.** The policy belongs to the session, so another one for the printing would also change how the query parses times. A pattern with the era would print other text than the default does,
and would keep the other two faults.

**Fix.** The query runs first, under the user's policy. Its rows are collected in Spark's internal form, and printed in a copy of the session that has the current formatter.

**Cost.** The driver formats the rows, on one core. They had to fit in its memory already.

**Test.** `SqlCommandTest.printsAYearBeforeTheFirstUnderTheLegacyParser`, which was an expected failure. It now also has a timestamp, a date in an array, and 1582-10-10.

**Found by** an independent test.
