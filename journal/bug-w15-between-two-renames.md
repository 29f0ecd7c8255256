# W15: after a crash between an overwrite's renames, a table read as empty, and dropped rows came back

**How it showed.** A new Spark with the jar counted no rows. After `TRUNCATE`, or `DROP` and `CREATE`, the next `INSERT` put the old rows beside its own.

**Cause.** Only writes put the old files back, and they did so over an empty folder too.

**Fix.** `RestoreTables` puts them back before any statement that scans the table or names it, so a drop or a truncation removes them. A read of a partitioned folder by its path does the same for a partition. If the folder or partition was made again, empty, by a program without the jar, nothing tells a truncation from an accident. The old files then stay aside, and statements fail with `OUTPUT_EXISTS`, which names them.

Outside HDFS, a reader that lists a folder while a failed overwrite moves it away and back gets only some of the old files: Hadoop reads the names first, and skips those that it then
cannot find. So Spark with the jar compares each new listing of a flat local folder with the folder's names, which Java reads in one step, and lists again if files are lacking (`RelistFolders`). `TableFiles` does the like for the command line.

**Still open,** for a reader without the jar. All that it does afterwards is to open the files that it has found. So a writer has three ways to stop it, and each is out of reach or worse:

- *Never leave the name empty.* Linux can exchange two folders in one call, but Java 17 cannot make that call without native code, and the jar has none.
- *Never move the old files back.* If the second rename is what fails, the table would be missing for good. And a job that finds that it has set another job's result aside must put that back.
- *Move them back under new names.* Then every failed overwrite would break the folder's manifest or log, and a stream that reads the folder would read all its rows again.

**Test.** `InterruptedOverwriteTest.aReaderPutsBackWhatADeadOverwriteHasSetAside`, `rowsThatWereRemovedWhileTheyWereSetAsideStayAway` and `rowsWhoseFolderWasMadeAgainNeitherReturnNorArePassedOver`. For the listing, `aListingAcrossARolledBackOverwriteIsMadeAgain` and `TableFilesTest`. The open part is the expected failure `LocalCommitTest.aListingAcrossARolledBackOverwriteIsWholeOrNamesAFileThatIsGone`.

**Cost.** Each query lists the folder of each table that it reads once more, on a local disk or HDFS. A reader that meets an overwrite between its renames waits for it. A folder that was made again needs the user. The names in a flat local folder are read once more when Spark first lists it.

**Found by** the review of 0.2.0.
