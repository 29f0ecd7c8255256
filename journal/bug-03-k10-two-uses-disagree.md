# K10 and K19a: two uses of one `first` disagreed

**How it showed.** A join of two uses on the picked value lost rows if each got its input in another order.

**Cause.** Spark computes the uses apart once they read different columns.

**Fix.** They are [computed once](computed-once.md). That needs no order of a shuffle, so it should hold under Celeborn, which was not run.

**Test.** `ComputedOnceTest`, and the last two of `PickedRowsTest`, which had demanded Spark's own disagreement.

**Cost.** One more shuffle, another run of the optimizer, and no dynamic pruning or runtime filter below the operator.

**Found by** a review of the known issues.
