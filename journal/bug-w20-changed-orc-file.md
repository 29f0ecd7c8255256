# W20, second half: a replaced ORC file gave Spark's error, and not `INPUT_CHANGED`

**How it showed.** `ChangedInputWriteTest.aReplacedFileFailsTheWrite` failed now and then on a busy machine, with `FAILED_READ_FILE`.

**Cause.** Adaptive execution reads an aggregated side before our write runs, so an error there never passes our code. Java replaces a file by
deleting it and then renaming, and a task opened it in between. Only Parquet's reader compared versions.

**Fix.** `VersionedFormat` gives the readers of ORC and the other formats the check that Parquet's has: after a file is opened, or has failed to open, its
version is compared. Other readers still fail with Spark's own error there, and commit nothing.

**Test.** `ChangedInputWriteTest.aFileThatGoesDuringAStageOfSparksIsNamedAsChanged` needs no race.

**Cost.** One call to the file system for each such file that a task opens.

**Found by** the review of 0.2.0.
