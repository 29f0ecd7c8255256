# U5: a filtered count expanded a packed result

**How it showed.** `count(*) WHERE cost >= 10 AND bid % 2 = 1` over 1e12 packed pairs had not ended after a minute.

**Cause.** A filter that may fail [must not see rows that an earlier one drops](bug-q16-packed-filters-out-of-order.md). After any filter of the other side, it kept the whole aggregate above the pairs.

**Fix.** Such a filter is tried on its chunks. A row on which it fails is kept, with the error's text as a grouping column, and the error is raised only if that row is in a pair.
A longer list of safe functions would have left out integer arithmetic and casts. Applying the filter outright would fail on a product that the other side's filter drops.

**Test.** `ResultGuardsTest.aCountUnderFiltersOfSingleSidesMakesNoPairsAndFailsOnlyForOne`.

**Cost.** The tried filter is interpreted, and its error has the code `BAD_CONDITION`, with Spark's text.

**Found by** an independent test of the reader of results.
