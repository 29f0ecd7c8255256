# A write over a semi join failed on rows that the join removes

**How it showed.** An independent test of the clients wrote a semi join whose left side was an aggregate that divided by zero, but only for keys that the right side lacks. Stock Spark wrote the result, and with the jar the write failed.

**Cause.** Spark moves a semi or anti join below an aggregate or a window. Since the fix of W18 we keep it directly under its write, so the side is computed for all keys.

**Fix.** If the side casts or parses a text, divides by a column or calls a UDF, a copy of the join moves as in Spark. The join under the write stays, and finds nothing more to remove, so the write keeps our commit.
After any other error, such as an overflow, [Spark's second run](bug-q14-fails-where-spark-finishes.md) gets the join where Spark's rules move it.

The second run alone was tried first. It comes too late for a cast under the side's shuffle, which adaptive execution runs before our write. An independent test of the fix found that the write was no longer ours if only a sample had shown its skew. That is now decided before the copy is made.

**Still open.** The write fails on any other error under the side's shuffle, such as an overflow; where the right side may come out differently; and where the right key is a constant,
since Spark moves such a join only before it has folded that (`evenUnderAnAntiJoinWithAConstantKey`, an expected failure).

**Test.** `SkippedErrorsTest.aSemiJoinThatSparkMovesBelowTheBadValue` and `suchAWriteStaysOursOnItsEvidence`.

**Cost.** Such a write runs its join twice, and reads the right side twice. The time was not measured.
