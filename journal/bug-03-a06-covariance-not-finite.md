# A6: a compared regression gave NaN where Spark gives null

**How it showed.** `regr_r2` with a constant x and a NaN in y was NaN, and null in Spark. `covar_pop` of (1, 2) and (inf, 1) was NaN, and -inf in Spark 4.3.

**Cause.** One value that was not finite made every field of `PowerSums` NaN, also the other variable's moment, which Spark's formula tests for zero.

**Fix.** A field is NaN only if such a value went into it.

**What stays.** The covariance is still NaN. Spark gives -inf only if the infinity is the group's last row, and NaN for the same rows in any other order. An exact aggregate exists to be the same in every order, so it gives the answer of nearly all of them.
No fix can keep both promises: if one use gets the infinity last and the other does not, Spark gives -inf and NaN, and two equal values cannot be both.
`eachFunctionAgreesWithItselfAndNearlyWithSparks` drew a random order for Spark's answer too, and failed once while we worked, as it would in one run of 30. Spark now gets those rows in a fixed order.

**Test.** `ComparedSumsTest.aFunctionOverValuesThatAreNotFiniteHasSparksResultForSomeOrder`.

**Cost.** None.

**Found by** an independent comparison with stock Spark.
