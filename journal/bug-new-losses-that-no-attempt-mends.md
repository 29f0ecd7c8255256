# Two losses that another attempt of the join did not mend

**How it showed.**

1. A side had ids from a function that is not deterministic, and then a shuffle. Our join and an aggregate of Spark's both read that shuffle. One executor was killed, and the query had 23,407 ids for 20,000.
2. With `spark.shuffle.useOldFetchProtocol`, a loss under a side with a random salt made our write lose and double rows, as in [Q1](bug-q01-mixed-copy.md).

**Cause.** (1) Our join started over on the new ids, and the aggregate kept the old ones. (2) That protocol names an output by its partition, so it has no age. Nor would discarding help, since a rerun keeps the files that it finds.

**Fix.** `SideReruns` checks before each attempt, and before any row is released. (1) If such a shuffle had run before the join began, and has a new output since, the error is `NOT_REPEATABLE`.
(2) Where outputs have no ages, which includes a remote shuffle service, any loss of a shuffle that may differ has the join planned anew, with new shuffles.

**Test.** `LostShuffleTest.theTwoUsesOfASideNeverGetDifferentDraws` and `ourWriteCommitsOneComputationUnderTheOldFetchProtocol`. No remote shuffle service was run.

**Cost.** (1) The error comes even if the other reader had not begun. (2) A loss counts even if it was harmless, and a write is planned anew at most three times.

**Still open.** In (1) the query fails where Spark 4.3 finishes, as `LostShuffleTest.aSideThatIsUsedTwiceSurvivesALoss` shows: we cannot take back what another operator has read. More forms of [(1)](bug-new-two-uses-after-a-loss.md)
and of [(2)](bug-new-losses-without-ages.md) were mended later.

**Found by** an independent test (1), and from the record of Q1 (2).
