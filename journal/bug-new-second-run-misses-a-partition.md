# In a batch's second run, a table lacked a partition that a dead overwrite had set aside

**How it showed.** An overwrite of one partition was killed between its renames. The next run of the batch committed a join of that table with 300 rows for 400.
An independent test of the fixes of the batch found it.

**Cause.** A second run restores its tables from the checkpoint, and listed their partitions before anything had put the files back.

**Fix.** `Script.sessionFor` puts them back before it lists a table's partitions.

**Test.** `SecondRunTest.findsAPartitionThatADeadOverwriteHasSetAside`.

**Cost.** One more listing of each table's folder for each statement.
