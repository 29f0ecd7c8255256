# A retry brought back a partition that was written by its path

**Found by** [the recorded check of the promises](runs/promise-check-0.4.md#the-eight-violations).

**How it showed.** A run wrote `DIR/day=2` by that path. It or another run then overwrote `DIR` with other days. The retry succeeded, and left 10,000 rows too many.

**Cause.** The partition is a target of its own, and a write runs again if its folder is gone. Nothing asked why it had gone.

| option | verdict |
| --- | --- |
| Ask whenever a partition's folder is gone and its table's is not. | Not built. It would refuse the ordinary job that deletes its partition and writes it again. |
| Keep one record for a table and its partitions. | Not built. It changes the paths in every entry, and every decision that compares them. |
| Skip the write if a later overwrite has removed it. | Not built. The job may read that partition before its overwrite, and would then compute from no rows. The guard against that knows only one target. |
| **Ask in that case.** | Chosen. The retry already asked if the overwrite had filled that partition. |

**Fix.** If an earlier try's partition is gone, `RunWrite` looks at the receipts in the folders above it. Its entry then counts as one whose files were removed, and not dropped, if an overwrite there came later and has all its files.
The retry fails with `AMBIGUOUS_RERUN` before it writes, and `complete` skips the statement. An overwrite that this try has passed, or that only wrote dropped rows again, does not count. Nor does one that the retry has truncated, since its files are gone.

**A remedy that we undid.** An independent test deleted the table, wrote it under a new id, and then reran the task that adds the partition. That is refused, although the deletion had removed the partition.
We tried to leave out overwrites that found no file. The next test staged the rows, truncated the table and loaded them again, and the retry then doubled them. The record cannot tell the two apart, so both ask.
`soIsOneWhoseTableWasDeletedAndWrittenUnderANewId` is an expected failure, and `butNotOneWhoseRowsWereStagedAndLoadedAgain` failed with the remedy.

**What is left.** An overwrite leaves no receipt if it has no run id, if Spark commits it, if it is the command `join`, or if its driver dies just after the commit. After those, after one without rows, and after one that has since lost a file, the partition looks as if it was deleted by hand, and is written again.
So it is in a retry within one session, where the same statements may be the rounds of a loop. The same test found that case and the dead driver. Neither was tried, since each wider check risks refusing a sound job.

**Tests.** `RetriedJobTest.aRetryDoesNotBringBackAPartitionThatWasWrittenByItsPath` failed without the fix, and the check's script now passes. The two tests after it show what is left, and the next has the retries that must still write.

**Cost.** Such a retry needs a person, even where writing the partition again would have done no harm. A first try makes no further call.

## The same within one session

**Found by** a later independent recorder of requests.

**How it showed.** A run overwrote one partition through its table, and another run overwrote the table without that partition. The first session repeated its statement, which succeeded and brought the partition back. A new session got `AMBIGUOUS_RERUN`.

**Cause.** A session's repeat counted as a retry only if its files were there, or another run had put files in their place. Otherwise it counted as the program's next step, and ran.

| option | verdict |
| --- | --- |
| Skip it, in any session. | Not built. A job may clear its table under a new id in each try, and then load it under a fixed one. That load would be lost. |
| Ask whenever the files are gone. | Not built. It would refuse a session that deletes its partition by hand and writes it again. |
| **Take it for a retry if another run's receipt explains the loss.** | Chosen. It then gets the question that a new session gets. |

**What is left.** An overwrite that has left no receipt, or has since lost a file, explains nothing, and the repeat runs. It rightly does after one that found no file (`itWritesThatPartitionAgainIfTheTableWasDeletedFirst`).

**Tests.** `RetriedJobTest.aRetryWithinItsSessionDoesNotBringBackAPartitionThatAnotherRunHasRemoved` failed without the fix. The test after it shows what is left.

**Cost.** A session that overwrites its table under one id, and means to fill a partition again under an id that it has used for that, must take a new id.

## Sound retries that are refused

An independent test of these fixes found two retries that version 0.3 finishes. Both were refused before the fixes too. Their causes were read from the code.

- A job deletes its folder, writes a partition by its path, and appends through the folder. In the retry, the partition has made the folder again, so the append finds only its files gone, and asks. The table then lacks that append's rows.
- A job truncates its table, overwrites it, and adds a partition by its path. The retry's `TRUNCATE` takes that partition's file for another writer's, since it is in another record. `RetriedJobTest` shows this one.

Both need one record for a table and its partitions. No fix was tried, since it could not have been tested in time.
