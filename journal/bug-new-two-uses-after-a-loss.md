# After a loss, two uses of a side still got different values

**How it showed.** [The check of shared sides](bug-new-losses-that-no-attempt-mends.md) missed four forms, and raised one false alarm.

1. One use was an as-of join. The query had 745 pairs of a row and its random value, for 600 rows.
2. The function was wrongly marked deterministic, as a Python UDF is by default: 745 again. Spark 4.3 by itself had 600.
3. The values were `uuid()` or `monotonically_increasing_id()` over a shuffle. One killed executor gave 31,227 pairs for 20,000.
4. The uses were in two joins of a chain, and the loss came after the lower had read its side. Our write committed 100 rows of 600 with two different values.
5. Without any fault and without adaptive execution, a query failed with `NOT_REPEATABLE`, because another reader was still running the shuffle when our join began.

**Cause.** (1) The mark of a shared side was on the join, and an as-of join is made anew. (2, 3) We trusted the mark `deterministic`, and Spark's seeds, although a rerun fetches its rows in another order.
(4) A join stopped checking once it had released its rows, and to the upper join both uses were its own. (5) Any new output counted as a rerun.

**Fix.** `TagSharedSides` counts the uses on the operators that may differ. `SideReruns` asks which map tasks have had two outputs. Where Spark keeps checksums of their rows (from 4.1, by default in 4.3), those decide for any function of the user's.
Elsewhere a rerun counts if the function is not deterministic, or draws by position from rows in no fixed order. A join also checks for the joins under it.
Our write then starts over. Any other query fails with `NOT_REPEATABLE`, since we cannot take back what another operator has read.

**Test.** In `LostShuffleTest`: `norIfOneIsAnAsOfJoin`, `norIfTheFunctionDoesNotSaySoButSparksChecksumsDo`, `norIfSparksOwnIdsAreGivenToShuffledRows`, `alsoIfTheUsesAreInTwoJoinsOfAChain` and `aShuffleThatWasHalfDoneAtFirstHasNotRunAgain`.

**A first version** failed two sound queries, which a tester found: ids that were used once, beside another part that was used twice, and a sum of doubles over a UDF. It also missed a shared RDD.
See `idsThatAreUsedOnceSurviveALossBesideASharedPart`, `soDoesASharedSumOfDoublesOverAUdf` and `sparksChecksumsAlsoShowThatASharedRddDiffers`.

**Cost.** Those errors. Without checksums, (3) fails even if the rows came in the same order again, as after `sortWithinPartitions` by a unique key. With checksums, a shared RDD fails if its sums of doubles differ in their last digits, as a tester saw: a checksum cannot tell that from other ids.
Planning a query with a join hashes its operators that may differ once more.

**Still open.** (2) without Spark's checksums: `theTwoUsesAgreeIfTheFunctionIsWronglyMarkedDeterministic` is an expected failure. Spark's own join then had 697 pairs. No check can tell such a function from a true one,
since the old rows are lost with their executor, and the driver has only the rounded sizes of their blocks. To suspect every UDF would fail the sound queries of `aSideThatIsUsedTwiceSurvivesALossIfItsFunctionRepeats`.
We do not compare the checksums of a shuffle with no function, RDD or random value, nor for a function in a stage that aggregates shuffled rows, because a sum of doubles may differ harmlessly. So two uses of a window over ties can disagree after a loss, by our reading, as in Spark without checksums.

**Found by** a developer, by reading (1, 2, 4), and a tester (3, 5).
