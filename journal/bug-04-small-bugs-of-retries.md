# Small bugs of retries

Independent tests of retries, clients and upgrades found these. The tests are in `RetriedJobTest` unless another class is named.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The retry of a `saveAsTable` whose folder was gone replaced a later run's table. | Only a skipped write asked whether the table had moved on. | `ReplaceTable` asks the record first. | `OpenWriteBugsTest.theRetryOfASaveAsTableWhoseFolderIsGoneLeavesALaterTable` |
| `join --overwrite` replaced a result of 0.3 with its own run id, if an option differed. | That version left no record of a command. | `CommandRun` reads the manifest, and asks. | `StoredResultsTest.aRunThatHasCommittedIsNotRepeated` |
| The retry of a `CREATE TABLE AS` failed on its own files. | Spark refuses a folder that is not empty. | It is planned as `saveAsTable` is. | `theRetryOfACreationThatDiedAfterItsCommitDefinesItsTable` |
| A retry asked after `IF NOT EXISTS` or the mode `ignore`. | Spark left the write out, so nothing claimed its entry. | The statement claims it. | `aWriteThatFindsItsTargetThereStandsForItsEarlierTry` |
| A skipped retry left the dead job's staging folder. | Only a job that began cleaned up. | A skip does too. | `LocalCommitTest.anAppendUnderARunIdCreatesItsFolderInOneStepAndItsRetryCleansUp`, which also checks K21 after a kill at each call |
| A failure just after a commit had no code. | `afterCommit` did not translate it. | It is `COMMIT_UNKNOWN`. | `aFailureJustAfterTheCommitHasACode` |
| A skipped write observed no rows, or asked. | Its query did not run, and the observer's id was in its identity. | It runs if it is observed, and the identity leaves observers out. | `aSkippedWriteIsObserved` |
| A stream with state failed after a skipped write. | No state store committed. | The micro-batch is read. | `aStreamWithStateGoesOnAfterASkippedWrite` |

## An append that creates its table

This is open. Spark plans `saveAsTable` in the mode append to a missing Delta or Iceberg table as `CREATE TABLE AS`, and the plan has no mode. Refusing that plan would refuse every creation.
The retry's error now says that the first try's rows may be there.
