# W15: after a crash between an overwrite's renames, a table read as empty, and dropped rows came back

**How it showed.** A new Spark with the jar counted no rows. After `TRUNCATE`, or `DROP` and `CREATE`, the next `INSERT` put the old rows beside its own.

**Cause.** Only writes put the old files back, and they did so over an empty folder too.

**Fix.** `RestoreTables` puts them back before any statement that scans the table or names it, so a drop or a truncation removes them. A read of a partitioned folder by its path does the same for a partition. If the folder or partition was made again, empty, by a program without the jar, nothing tells a truncation from an accident. The old files then stay aside, and statements fail with `OUTPUT_EXISTS`, which names them.

Outside HDFS, a reader that lists a folder while a failed overwrite moves it away and back gets only some of the old files: Hadoop reads the names first, and skips those that it then
cannot find. So Spark with the jar compares each new listing of a flat local folder with the folder's names, which Java reads in one step, and lists again if files are lacking (`RelistFolders`). `TableFiles` does the like for the command line.

**Still open,** for a reader without the jar. It reads the names, looks each one up, and later opens those that it has found, with pauses of any length in between. Say that the folder's name is ever empty, and the old files later
have their paths again. Then a reader can look up one file before that gap and another within it, and open the first afterwards. It takes no lock and reads nothing else, so no wait or marker of the writer's reaches it.
A writer must therefore prevent the gap or the return. These are all its ways, and each fails or is worse:

- *Never leave the name empty.* Only Linux's exchange of two folders in one call does that, and NFS does not have it. We tried it, through Java 17's incubating foreign linker. A JVM without two more flags, such as Spark's, cannot load that; a child JVM did
  the exchange in 0.4 s. But no rename is conditional, so a job learns only afterwards that it has displaced another writer's files, and must exchange them back. Across those two exchanges a listing had one of two old files, and that file was there afterwards. So this makes the bug rarer, and does not end it.
- *Never move the old files back.* We tried a rollback that moves the new result in instead. The expected failure then passed, but jobs that were stopped, or had lost to another, published their rows:
  `aJobThatIsStoppedKeepsTheOldResult` and `aJobThatHasLostPublishesNothingInALaterJobsSwapWindow` were among the 12 other cases of `LocalCommitTest` that failed. And if the second rename is what fails, the table would be missing for good.
- *Move them back under new names.* We tried that too, and the expected failure passed. But the folder's manifest then names files that are gone, and 12 other cases failed. Ours could be rewritten, though not in the same step; another program's log could not.
  Every reader that had listed the folder before would fail, and a stream that reads it would read all its rows again.

No other way of putting the files back, by links, by copies or one by one, can differ from these: the reader sees only whether the path that it has found leads to the old file afterwards.

**Test.** `InterruptedOverwriteTest.aReaderPutsBackWhatADeadOverwriteHasSetAside`, `rowsThatWereRemovedWhileTheyWereSetAsideStayAway` and `rowsWhoseFolderWasMadeAgainNeitherReturnNorArePassedOver`. For the listing, `aListingAcrossARolledBackOverwriteIsMadeAgain` and `TableFilesTest`. The open part is the expected failure `LocalCommitTest.aListingAcrossARolledBackOverwriteIsWholeOrNamesAFileThatIsGone`.

**Cost.** Each query lists the folder of each table that it reads once more, on a local disk or HDFS. A reader that meets an overwrite between its renames waits for it. A folder that was made again needs the user. The names in a flat local folder are read once more when Spark first lists it.

**Found by** the review of 0.2.0.
