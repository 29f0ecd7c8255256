# C7 (K1 and K2): an overwrite that Spark wrote ran again in a retry

**Found by** an independent test of retries. Both were known issues.

**How it showed.** A retry deleted the rows of the run's next statement, or applied an update of collected rows twice.

**Cause.** Under a run id, only appends got evenjoin's commit from Spark's writer. And rows from the driver were taken as proof that a query had not read its target.

**Fix.** Every write of files to a local disk or HDFS gets the commit, and so the record. An overwrite that cannot, such as Delta's, is refused if it has rows of the program's own and its target is not empty. Other overwrites without a record still run again, which is what remains of K1.

**Test.** `CommittedInsertTest.theRetryOfAnOverwriteWithoutAJoinKeepsWhatItsRunHasAddedSince` and `anOverwriteWithCollectedRowsIsNotAppliedTwice`, and `RunIdTest.sparksOverwriteOfItsOwnInputIsRefused`.

**Cost.** A harmless overwrite of such a table from `createDataFrame` is refused too, since nothing shows where its rows came from.
