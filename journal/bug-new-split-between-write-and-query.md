# A split by `rand(42)` still overlapped if only one part went through our write

**How it showed.** Over a large join without skew, the training rows were written as Parquet and the test rows were collected. Of 1,527 test rows, 1,197 were training rows too. In stock Spark none was.

**Cause.** The fix of [Q5](bug-q05-seeded-split.md) gave our write the positions of our lazy join. But the write takes a join for its size, and other queries only for skew. So the second query ran Spark's join, which has other positions.

**Fix.** Under a seeded random function or `monotonically_increasing_id`, a join is taken by the rules of our write, whatever reads its rows.
Leaving the write to Spark would have mended it too, but every write that adds a `uuid()` would have lost our commit.

That holds under a `LIMIT` or `show()` too, even if the condition might throw on rows that the query does not need. Such a join first tries its condition on all pairs, and if one fails,
[Spark runs it](bug-q14-fails-where-spark-finishes.md), and stops early. A write of all its rows would fail on that pair, so there is nothing to agree with.

**Test.** `ComputedTwiceTest.soDoAWriteAndAnotherQuery`, `theFirstRowsHaveTheIdsThatAreWritten`, `evenIfTheConditionMightThrow` and `aLimitStillStopsBeforeThePairThatThrows`.

**Cost.** A large join without skew under such a function is ours where it was Spark's, so an operator above cannot reuse its partitioning. Under a limit, a condition that might throw and is no band is tested on all pairs before the first row. The time was not measured.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
