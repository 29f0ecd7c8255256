# A shuffle that Spark never ran was taken for a lost one

**How it showed.** Without adaptive execution and without any fault, a join failed with `NOT_REPEATABLE` in every attempt. One of its sides was the product of an aggregate and a table without files.

**Cause.** Spark runs no shuffle under an RDD that has no partitions. `StaleShuffles`, the fix of [Q1](bug-q01-mixed-copy.md), found that shuffle without output, and so discarded the copy of the sides.

**Fix.** The search stops at such an RDD, as Spark's does.

**Test.** `ComputedTwiceTest.aShuffleThatNoTaskReadsIsNotTakenForLost`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
