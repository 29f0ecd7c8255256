# A retry's query got the rows of a later step

**Found by** an independent test of retries.

**How it showed.** After a skipped overwrite of a scratch table that is used twice, `count` gave the rows of the second use. And a retry that staged only a missing day had its append skipped.

**Cause.** Only writes were checked for an input that is ahead of the try, and no statement for one that differs from that of the first try.

**Fix.** Both fail with `AMBIGUOUS_RERUN`. A query still sees rows that a later append of the first try has added, since refusing that would stop every job that logs a count between two appends.

**Test.** `RetriedJobTest.anOverwriteThatARunHasReplacedIsSkippedAndItsTargetIsNotRead` and `aMissingDayThatComesThroughAScratchTableIsNotTakenForAFinishedOne`.

**Cost.** Such a retry needs `spark.evenjoin.ambiguousRerun`, even if it only logs the count, or if its scratch table differs only by the time of the try.
