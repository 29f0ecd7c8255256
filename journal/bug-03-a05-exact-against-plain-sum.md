# A5: an exact sum no longer equalled a plain one

**How it showed.** A join on the equal totals of two tables kept 3 of 7 rows, once one total was also compared with its own maximum.

**Cause.** Only the uses of the sum that was compared with itself became exact.

**Fix.** Of the sums that comparisons link, all become exact or none. None does if one is equated with a plain column, which may hold a stored total. See [the decision](narrow-exact-sums.md).

**Test.** `ComparedSumsTest.aSumStillEqualsAnotherOfTheSameValues`.

**Cost.** A few more sums are exact, and so slower.

**Found by** an independent comparison with stock Spark.
