# A first try was refused for repeating an overwrite

**Found by** an independent test of retries.

**How it showed.** A status that was written twice, a summary that was refreshed, and a scratch folder that got A, B and A all failed with `AMBIGUOUS_RERUN`.

**Cause.** A statement could have only one entry, and every repeat counted as a possible retry.

**Fix.** A repeated overwrite runs if that is also right for a retry; see [the decision](run-decision.md).

**Test.** `RetriedJobTest.aFirstTryMayRepeatAnOverwrite`, `aRetryMakesOnlyTheRefreshesThatAreLeft` and `localRowsMayReplaceLocalRowsUntilTheSessionHasReadThem`. `theThreadsOfOneSessionDoNotStopEachOther` guards against a refusal that was seen once, and passed before this fix too.

**Cost.** The threads of one session commit to one target in turn.
