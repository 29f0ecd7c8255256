# `evenjoin sql` failed under the legacy parser of times

**How it showed.** With `spark.sql.legacy.timeParserPolicy=LEGACY`, a query ended with `BAD_QUERY` and "Unrecognized datetime pattern", even if its answer had no time.

**Cause.** [T11's fix](bug-t11-sql-printed-wrong-values.md) prints an offset with `XXXXX`, which the legacy formatter refuses.

**Fix.** Under that policy the offset is printed with `XXX`, as Spark prints it.

**Test.** `SqlCommandTest.printsTimesUnderTheLegacyParserToo`.

**Cost.** Under that policy an offset has no seconds. Only some zones had such offsets, and none after 1972.

**Found by** a rerun of the cases that had shown the bugs of 0.2.0.
