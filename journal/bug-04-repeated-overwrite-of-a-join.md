# A repeated overwrite of a join ran, where 0.3 promises an error

**Found by** a comparison of the promises P100, P103 and P104 with the code.

**How it showed.** Under a run id, a session could repeat the overwrite of a join on other inputs, or send it to other partitions by other constants. The retry of an overwrite that reads its folder was skipped after a later write.
0.3 promises `AMBIGUOUS_RERUN` for each. A program that had read its target in another session, and retried in its own, applied its change twice.

**Cause.** [The decision](run-decision.md) let every overwrite run unless the session's reads and writes showed harm. They do not show all that a program has read.

**Fix.** `RunDecision` refuses an overwrite by evenjoin's writer wherever 0.3 did. Other overwrites ran again in 0.3, and keep the milder rule.

| option | why not |
| --- | --- |
| Refuse the repeat of every overwrite. | It stops a status that is written twice, and a summary that is refreshed after each load. 0.3 finished both. |
| Run every other overwrite again, and delete `RunLineage`. | A session that retries "scratch = t + 1, t = scratch" without a join would apply it twice. |

**Cost.** A loop that overwrites one dynamic partition of a join for each day needs an id for each day, or a `PARTITION` clause, as in 0.3.

**Tests.** In `RunIdTest`, `aRetryAfterTheCommitDoesNothingEvenOnOtherInput` and the two tests `anOverwriteOfItsOwnRows...` expect the error again.
`aPartitionOverwriteWithOtherConstantsWritesNothingEvenToOtherPartitions` and `aSessionDoesNotApplyAnOverwriteTwiceWhoseRowsItHasReadElsewhere` are new.
