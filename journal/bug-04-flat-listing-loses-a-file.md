# A disk that failed for a moment took a file from a flat input

**Found by** an independent check of recorded requests.

**How it showed.** Four or more calls of `stat` on one file failed, and a join committed 30,000 of 40,000 rows.

**Cause.** [A first listing that lacks a file is made again](bug-03-new-skipped-files.md), but flat folders were left to `RelistFolders`. That rule takes a file which it cannot look at for no file.

**Fix.** The exception for flat folders is gone. The first case then still lost the file if seven calls or more failed: the check in analysis failed too, and the next one no longer took the listing for new. It is now new until a check has passed (`aFlatFolderIsListedAgainIfItsFirstCheckFailed`).

**Test.** `InterruptedOverwriteTest.aFlatFolderIsListedAgainOnceItsDiskAnswers`, which failed without the fix.

**Cost.** One more listing of a flat local folder that is being added to, or that is read with a filter on its files' times.
