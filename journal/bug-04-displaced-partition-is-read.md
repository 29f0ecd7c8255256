# A reader with the jar lacked a partition's old rows, without an error

**Found by** an independent test of retries. 0.3 has it too.

**How it showed.** An overwrite died between the renames of its first partition, and a Spark without the jar appended to that partition. Readers got only the appended row there.

**Cause.** They took a partition that is set aside for missing only if its place was empty.

**Fix.** `MissingFiles` also counts a partition whose place is taken. The read fails and names the old files, as it does for a whole folder.

**Test.** `InterruptedOverwriteTest.aReaderDoesNotTakeAnotherProgramsFilesForAPartitionThatIsSetAside`.

**Cost.** Reads and writes of the table's other partitions fail too, until somebody moves those files back or deletes them.
