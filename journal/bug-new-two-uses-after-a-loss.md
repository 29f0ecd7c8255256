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

**A first version** failed two sound queries, which an independent test found: ids that were used once, beside another part that was used twice, and a sum of doubles over a UDF. It also missed a shared RDD.
See `idsThatAreUsedOnceSurviveALossBesideASharedPart`, `soDoesASharedSumOfDoublesOverAUdf` and `sparksChecksumsAlsoShowThatASharedRddDiffers`.

**Cost.** Those errors. Without checksums, (3) fails even if the rows came in the same order again, as after `sortWithinPartitions` by a unique key. With checksums, a shared RDD fails if its sums of doubles differ in their last digits, as an independent test saw: a checksum cannot tell that from other ids.
Planning a query with a join hashes its operators that may differ once more.

**Found by** reading the code (1, 2, 4), and an independent test (3, 5).

## The second fix: checksums of our own

The fix above judged by the plan wherever Spark had no checksums, and ignored those of several kinds of stage. Each form that it had left gave wrong rows once it had a test. There should be 600 pairs:

| the side's values come from | without Spark's checksums | with them |
| --- | ---: | ---: |
| a UDF that is wrongly marked deterministic | 745 | the error |
| such a UDF in a stage that aggregates shuffled rows | 895 | 896 |
| a sum of doubles over it, or an aggregate of an RDD | not run | 896 |
| `row_number` over ties | 714 | 713 |
| a JDBC source | 745 | 745 |

With the JDBC source, our write committed 300 rows of 600 with two different values. Reading showed three more gaps. Nothing looked once the join had released its rows, though the other use may come later: 687 pairs, even with a UDF that is marked as random.
A rerun before the join's start did not count, though the other use may have come earlier. And two uses of one aggregate did not count as shared if the optimizer had merged a different projection into each, though Spark reuses the shuffle of their partial results.

**Options.**

- *Leave such a join to Spark.* Without checksums Spark's own join is wrong too, with 697 pairs, and every join of a shared deduplication would lose our speed.
- *Fail after any rerun of a shared shuffle whose plan is not known to repeat.* That is ten lines. But on Spark 3.5 every shared Python UDF would fail after a lost executor, against `aSideThatIsUsedTwiceSurvivesALossIfItsFunctionRepeats`. And it cannot see a loss after the join.
- *Record the rows ourselves.* We had written that no check can tell a lying function from a true one, since the old rows are lost with their executor. That was wrong: their checksum can be taken while they are written. This was chosen, and it deletes the rules about seeds, positions and kinds of stage.

**Fix.** `ChecksumSharedShuffles` puts `ChecksumRows` under each shuffle over an operator that the query has twice, and that is not on `TagSharedSides`' list of what repeats. Each map task reports a sum of its rows' hashes to `MapChecksums`.
Once the shuffle has been complete, another checksum after a loss is `NOT_REPEATABLE`. The join looks at its start and before it releases a row. From its start, such a map task also fails by itself, which covers later readers.
Our write then starts over. A query whose joins all stay Spark's never fails for this. Spark's checksums are no longer read, so every Spark version behaves alike.

A sum, average or moment of doubles in the shuffle's own stage counted only as a float, since its last digits depend on the order of its rows. The third fix narrows that.

**What failed.** The first version took a shuffle for readable once every map task had reported. But an executor may take finished outputs with it while other tasks still run, and nobody has read those. It now asks Spark's tracker whether all are in place.
It also froze a shuffle that had lost nothing, which `aShuffleThatWasHalfDoneAtFirstHasNotRunAgain` caught.
We expected any loss during the first writing of a shared shuffle to be harmless. It is not if a shuffle under it is lost too: `StaleShuffles` discards the finished mixture, which the other use may have read, so a side that differs then fails.

**Test.** In `LostShuffleTest`: `theTwoUsesNeverDisagreeIfTheFunctionIsWronglyMarkedDeterministic` and the four after it.
`norIfSparksOwnIdsAreGivenToShuffledRows` had demanded the error of ids that came out the same. Those now survive, and it demands the error of ids whose rows really come in another order.

**Cost.** A shuffle whose rows differ only in form, such as the order within a `collect_set`, counts as changed.
A join and a union of one shared side of 4 million rows took 2.65, 2.73 and 2.48 s, against 2.56, 2.35 and 2.37 s with 4dc6c761. The two jars took turns on six cores of a busy machine, and each figure is the better of two runs.

## The third fix: sums of doubles, and two uses under one join

We killed one of three real executors under PySpark 4.3, with Spark's checksums on. Each query should have 600 rows:

| the two uses | our write committed | now |
| --- | ---: | ---: |
| are joined on a sum of doubles | 336 and 341 | 600 |
| are both in the join's side, one in a scalar subquery | 300 | 600, also with three kills |
| are both in the join's side, one in a broadcast | 200 | 600 |

**Sums.** We had taken the last digits for harmless, but an equality turns them into lost rows. A finished sum now counts with every digit, unless the query has its aggregate only once.
The price is `NOT_REPEATABLE` after a loss, or a write that starts over, even where nothing compares the sums. Following each sum to its comparisons would save that, but a mistake there would switch the check off.
Comparing partial sums exactly too would fail the sound query of `soDoesASharedSumOfDoublesOverAUdf`.

**What it left.** Two uses may share only the partial sums, and each then adds them in the order of its fetches. No check of reruns can fix that: without any fault, Spark's own join on such a sum gave 492 and 405 rows, and ours 292.
The fourth fix is for that.

**Under one join.** The checksums counted only if a use lay outside the join. But a broadcast or a subquery under it keeps the old rows too. `StaleBroadcasts` looks only when an attempt begins.
Without Spark's checksums the loss made the join start over, so the first version of the test passed without a fix. With them, Spark runs the stage again by itself.
`SideReruns` now also compares a shuffle that such a result and something else under the join both read, and the join is planned anew.

**Test.** `twoUsesOfASumOfDoublesAgreeInEveryDigit`, `aSumThatIsUsedOnceSurvivesALossOverASharedPart` and `alsoIfBothUsesAreInOneSideOfTheJoin`.

## The fourth fix: the order of fetches

Two uses of one aggregate can differ for three reasons, and each has its own fix.

| cause | fix |
| --- | --- |
| Each use merges the same partial results as their blocks arrive. | `FetchInOrder` reads the shuffles under such an operator in the order of their map tasks. That covers any function, and windows with ties. |
| The optimizer has pruned or filtered the uses differently, so each has its own shuffles, and perhaps other partitions. | The same, as long as the partitions agree. Where the query compares a sum, an average or a moment with itself, `MakeComparedSumsExact` makes it independent of any order. |
| A shared shuffle of partial sums runs again with other last digits. | Its checksum now counts every digit, unless the aggregate rounds its sums at once. |

**Options that were dropped.**

- *Share the finished aggregate.* That needs identical plans, so a barrier ahead of the optimizer. It would stop the pruning of both uses, and keep a plan from matching the user's cache.
- *Sort the partial results by their content,* as `OrderPartialResults` does. A use with one more column sorts in another order, and `first` or `collect_list` would lose the order of a file.
  That rule now leaves such an aggregate alone, since it sorted only the use under our join.
- *Make every shared sum exact.* That is slower, and an aggregate over a join could no longer be computed without its pairs.
- *Leave the join to Spark.* Its own join loses the rows too.

**A wrong guess.** We took `soDoesASharedSumOfDoublesOverAUdf` to share the finished aggregate, by its repartition. But it repartitions as the aggregate already does, which Spark can drop. We told it from the failing query by its `round` instead.

**Test.** `soDoTwoUsesThatShareOnlyThePartialSums`, `ComparedSumsTest`, and `TwoHostsTest.twoUsesGetTheirRowsInOneOrder` on two real executors.

**Cost.** A self-join of 100,000 sums over 20 million rows, on two executors of three cores of a very busy machine. Each figure is the better of two runs.

| | f7e19290 | now |
| --- | --- | --- |
| joined on the key, with ordered fetches | 2.12 s | 3.27 s |
| also joined on the sum, which is then exact | 2.55 s | 5.42 s |

An ordered fetch makes one request for each map task, five at a time. It was not measured with thousands of map tasks. Both rules act before it is known whose join runs, so they also change plans whose joins stay Spark's.

**Limits.** These come from reading. Where Spark computes the uses apart and divides their rows differently, or spills only one, `first` or a tie may pick another row in each. Each is a valid answer of its own subquery, as with [`rand` in such uses](bug-q17-side-computed-twice.md).
There a sum may also differ in its last digits if the query does not compare it, or does so only inside a UDF.
