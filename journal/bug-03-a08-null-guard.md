# A8: a restated filter lost its test for null

**How it showed.** `WHERE x > 4 AND 10 / n > 1` divided by zero in the row (NULL, 0), which Spark drops first.

**Cause.** Spark derives `x IS NOT NULL` from `x > 4`, but not from `greatest(x, x) > 4`.

**Fix.** A restated filter begins with the tests that Spark would have derived, for Iceberg's UUIDs too. Restating only the physical scan's filters would not reach Delta and Iceberg, which choose their files earlier, so there would have been two mechanisms.

**Test.** `UncoveredValuesTest.aRestatedFilterStillDropsNullsFirst` and `RulesFuzzTest`.

**Cost.** None.

**Found by** an independent comparison with stock Spark.
