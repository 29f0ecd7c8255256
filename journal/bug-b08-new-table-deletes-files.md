# B8: `CREATE TABLE AS` deleted files in its folder

**How it showed.** It deleted a file that came into its folder after the batch had begun, and hidden subfolders. Spark refuses both.

**Cause.** It was an overwrite, allowed by one look at the folder's visible files when the statement began.

**Fix.** The folder must be empty, hidden entries included, when the statement begins and again just before its commit. The commit itself fails if the folder changes after that. A second run knows its own folder by an id in the manifest.

**Test.** `WritesOfSparkTest.aNewTableReplacesNoFileThatIsHiddenOrComesLate`, `SecondRunTest.recognisesAFolderThatWasCommittedAndNotRecorded`.

**Cost.** On an object store, a `CREATE TABLE AS` that was interrupted in its commit now fails until its folder is emptied.

**Found by** the review of 0.2.0.
