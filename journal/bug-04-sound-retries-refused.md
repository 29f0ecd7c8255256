# Sound retries were refused

**Found by** an independent test of retries.

**How it showed.** A retry failed if it filled only the missing days, if its job had dropped a part of its rows or renamed its table, or if the next run had used its scratch folder.

**Cause.** Any unclaimed entry stopped any statement, and only a drop of all its files explained why one was missing.

**Fix.** Entries in other partitions stop nothing. Partial drops, renames and other runs' overwrites are recorded; see [the decision](run-decision.md).

**Test.** `RetriedJobTest.aRetryMayFillOnlyTheMissingDays`, `aJobMayDropAPartOfItsOwnRowsButNotLoseOne`, `aJobMayPublishItsTableByARename` and `anOverwriteThatARunHasReplacedIsSkippedAndItsTargetIsNotRead`.

**Cost.** A dynamic overwrite with a changed plan is refused only after its work.
