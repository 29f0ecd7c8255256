# A write over a semi join failed on rows that the join removes

**How it showed.** A tester of the clients wrote a semi join whose left side was an aggregate that divided by zero, but only for keys that the right side lacks. Stock Spark wrote the result, and with the jar the write failed.

**Cause.** Spark moves a semi or anti join below an aggregate or a window. Since the fix of W18 we keep it directly under its write, so the side is computed for all keys.

**Fix.** After such an error, [Spark's second run](bug-q14-fails-where-spark-finishes.md) gets the join where Spark's rules move it. The write keeps our commit.

**Test.** `SkippedErrorsTest.aSemiJoinThatSparkMovesBelowTheBadValue` and `orBelowAnAggregateIfItBroadcasts`.

**Cost.** None without an error.
