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
| The same, if the batch was persisted. | Its scan lay inside the cache. | The cache is filled. | The same test |
| After a table was restored from Monday's backup, Tuesday's rerun was skipped. | Any other run's overwrite in its place was taken for a later one. | Their times are compared, and the rerun asks. A clock that is behind costs a question. | `aRunIsNotTakenForReplacedByTheEarlierOneThatABackupBringsBack` |
| A write without rows ran again, and doubled or replaced a later load. | Any deletion had removed "all" of its files. | Only a deletion of the whole table has. | `aWriteWithoutRowsIsSkippedAlthoughItsJobDropsAPartition` |
| `CREATE TABLE IF NOT EXISTS ... AS` overwrote the folder of a table that a dead `saveAsTable` had renamed. | It was planned as the retry of a creation. | It is not while such a table exists. | `OpenWriteBugsTest.aCreationUnderARunIdLeavesTheFilesOfSuchATable` |
| The retry of a join in the mode `ignore`, or with `IF NOT EXISTS`, always failed. | A write that does nothing counted as Spark's, and so as unsafe. | It is safe unless its commit was interrupted. | `soDoesSuchAWriteOfAJoin` |
| After `CREATE TABLE IF NOT EXISTS ... AS`, a retry could not write that table. | Nothing claimed the creation's entry. | `RunCreation` records which entry that is. | `soDoesACreationThatFindsItsTable` |
| The same statement for a Hive table succeeded without rows after a kill. | Hive defines the table first. | A creation that never ended makes its retry ask, unless its files are all there. It asks needlessly if an overwrite of the table would follow. | `LocalCommitTest.aTableThatADeadTryHasDefinedDoesNotPassForFilled` |

## Killed creations

These are open, and there was no time to try a fix. An independent test killed drivers in them, and each retry failed with an error.

- A `CREATE TABLE AS` with a `LOCATION` fails on its own files, since only a managed table's is planned as a retry. That of a Hive table leaves it empty.
- If a `saveAsTable` with other columns follows a creation and dies after its commit, the creation meets that statement's files.
- An insert with `IF NOT EXISTS` does not claim an entry that is not yet marked as done, so the next write of its partition asks.

## An append that creates its table

This is open. Spark plans `saveAsTable` in the mode append to a missing Delta or Iceberg table as `CREATE TABLE AS`, and the plan has no mode. Refusing that plan would refuse every creation.
A second look, with a listener on Spark 4.3 and Delta, showed the same `CreateTableAsSelect` with the same fields for the modes append and errorifexists.
The retry's error now says that the first try's rows may be there.
