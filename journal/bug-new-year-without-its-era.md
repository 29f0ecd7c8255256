# Under the legacy parser, `evenjoin sql` prints a year without its era (open)

**How it shows.** With `spark.sql.legacy.timeParserPolicy=LEGACY`, the year -5 is printed as 0006.

**Cause.** `CsvLines` prints through Spark's `to_csv`, whose legacy formatter takes `yyyy` for the year of the era.

**What was tried.** Nothing. The policy belongs to the session, so another one for the printing would also change how the query parses times. A fix would have to collect the rows first, and print them apart.

**Test.** `SqlCommandTest.printsAYearBeforeTheFirstUnderTheLegacyParser` is an expected failure.

**Found by** a tester.
