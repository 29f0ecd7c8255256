# R13: sides with two resource profiles failed, and a loss can fail a lazy join

**How it showed.** A join of sides with different resource profiles failed. And one lost executor can fail a lazy join with `NOT_REPEATABLE`.

**Cause.** Both sides are scanned in one stage, which has one profile. A side that comes out differently cannot be planned anew once Spark's operators
have some of the join's rows.

**Fix.** A join whose sides name different profiles stays Spark's. A lazy join now starts over after any difference that shows before its rows are
read.

**Test.** `ComputedTwiceTest.sidesThatAskForDifferentResourcesStaySparks`, `LostShuffleTest.aLazyJoinStartsOverUntilItsRowsAreRead`.

**Cost.** None.

**Still open.** A difference that shows while Spark reads the rows still fails the query, since we cannot take back what its operators have read; [the
options](repeatable-sides.md#other-rows) stand. `LostShuffleTest.aLazyJoinSurvivesALossWhileItsRowsAreRead` shows it.

We built one more remedy and left it out: the copy of a side that may differ, kept on two executors in Spark's cache. Spark writes the second replica, and reads a remote one, inside the task and without
our failure detector. So by our reading one frozen executor would hold other workers' tasks until Spark's network times out, in any such join. It also helps neither under dynamic allocation nor against two losses.

## False alarms of our own checks

The last audit of 0.2 found these.

- **"Never read back".** The harness ignored the reads in the 2 s before an overwrite's commit, even those before the overwrite was submitted. Those now count, for the result that it replaced.
  `CheckReportTest` has a right one and a wrong one.
- **Seed 23430090.** Spark's Parquet filter takes `-0.0` to be less than `0.0`, and loses rows. If the rows differ, the fuzzer now asks Spark again without those filters, and allows that for one query in 400.
- **Seed 24430057.** The fuzzer put a value in place of a division that gives null, and no error, without ANSI mode. It now leaves such an expression as it is.

**Found by** the review of 0.2.0.
