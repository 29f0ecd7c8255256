# Q13: on Spark 3.5, a correlated sum over a skewed join failed in the optimizer

**How it showed.** Under ANSI mode, any correlated subquery with a `sum` of integers over a skewed join failed with `ARITHMETIC_OVERFLOW`, whatever
the data.

**Cause.** `FinalProjection` raises Spark's own error for a sum that overflows by adding 1 to the largest long. The optimizer could see that 1, and
Spark 3.5 evaluates a subquery's aggregate while it plans.

**Fix.** The addend is now computed from the sum, and is 1 only if that has overflowed. Besides, our rules now wait until a correlated subquery has
become a join (Q14).

**Test.** The last query of `errors-in-correlated-subqueries.test`, on Spark 3.5.

**Cost.** None.

**Found by** the review of 0.2.0.
