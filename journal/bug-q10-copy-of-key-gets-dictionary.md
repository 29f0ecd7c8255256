# Q10: a second name for a text key failed the join

**How it showed.** `SELECT *, device AS original` on a side of a million rows or more threw a `ClassCastException`.

**Cause.** Keys must get no dictionary. `ParquetScan` told them from other columns by comparing attributes, qualifiers included, so the copy seemed to
be another column. Both are one stored column, which was then read as ids.

**Fix.** Keys are known by their stored column.

**Test.** `UnusualQueriesTest.aSideMayHaveItsTextKeyTwice`.

**Cost.** None.

**Found by** the review of 0.2.0.
