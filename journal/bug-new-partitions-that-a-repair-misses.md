# A batch's declared table lacked some of its partitions

**How it showed.** A join of a table from `CREATE TABLE ... LOCATION` committed 0 rows for 400. Its columns were declared in another order than its folders, or it had a
`basePath`, or its partitions lay in a subfolder. Of two spellings of one value it read one. An independent test of the command line found it. No release had this.

**Cause.** Since the fix of [B7](bug-b07-if-not-exists-overwrites.md), the in-memory catalog gets a table's partitions from Spark's repair, which passes over such folders in silence.

**Fix.** Before a statement reads the table, `MissedPartitions` looks for files outside the listed partitions. It adds the folders that Spark's discovery of partitions finds,
with their values by name. A catalog cannot have two folders for one partition, so that is an error, which says to read the folder by its path.

An independent test of the fix found three more layouts. A table whose files all lie outside partitions read as empty, and is now an error. An overwrite left the old rows of a partition
whose folder had the columns in another order, or was `day=01` for the number 1. Both are now refused, if the statement names the partition. As in Spark, a stray file
beside partitions is not read.

That left a dynamic overwrite, and any overwrite outside a batch. Like Spark's, they replaced `day=1` and left `day=01`, so readers got the old rows beside the new. This was a known issue, from the same test.
Now, before its commit changes anything, `PartitionSpellings` reads the names of the existing partitions in the types that are being written. If one is a replaced partition under another name, the write fails with `OUTPUT_EXISTS`.
That covers `DAY=1`, `2027-1-5` and other escapes too, and `day=1.0`, which another test found missing. The names come from the catalog if that lists the partitions, and otherwise from the folders, as they do if the table has been renamed meanwhile.

Replacing both folders was rejected: it would delete rows that Spark keeps, and `01` may be text to the program that wrote it.

**Test.** `norIsOneWhoseFilesAllLieOutsidePartitions`, `anOverwriteIsRefusedAPartitionWhoseFolderItWouldLeave`, `OrderTest.aTableHasThePartitionsThatARepairPassesOver` and `aTableWithTwoFoldersForOnePartitionIsNotRead`.
The checks for the three later layouts were undone one by one. Each time its test failed, since the batch committed.
For the other overwrites, `soIsOneThatLearnsThePartitionFromItsRows`, `PartitionedWriteTest.aDynamicOverwriteDoesNotLeaveItsPartitionUnderAnotherSpelling` and `norDoesOneThatNamesThePartition`.

**Cost.** One more listing of each partitioned table that a statement reads or writes. 0.2 read a table with two spellings, or with folders below its last declared column.
An overwrite of partitions lists their parent folders, or the catalog's names, up to three times in its commit. It fails where Spark leaves both folders, and only after its join. A write that is left to Spark is not checked.
