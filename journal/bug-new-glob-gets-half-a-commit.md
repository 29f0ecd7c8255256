# A glob got half of a commit

**How it showed.** An independent test of the fix of W21 read `t/day=*` while another driver was appending four new days. The reader waited for the commit, and then read two of the days without an error.

**Cause.** Spark expands a glob once, and its index keeps only the matches. `WholeListing` looked for the commit's other files only under those.

**Fix.** `PathPatterns` knows [the globs](bug-new-globs-that-spark-forgets.md). If the listing has files of ours, the globs are expanded once more. If a new match has a file of a job that
is in the listing, the read fails with `INPUT_CHANGED`, since an index cannot be given other roots. Globs that match files are now checked like folders. A reader that has chosen some folders of a commit is not disturbed.

A DataFrame keeps its roots through a refresh, as in Spark, and may then have only the part of a later commit that lies in them. A write refreshes the cached ones and plans them again, so an error in planning would fail the write.
The scan gives way to a filter that raises `INPUT_CHANGED` when a query reads it.

**Test.** `ReadWholeCommitsTest.aGlobThatLacksANewFolderOfAnAppendFailsAndThenFindsIt`, `globsThatMatchedPartOfAnInterruptedAppendStayAnErrorAfterItsRerun`, `aGlobOfFilesDoesNotGivePartOfAnAppend`,
`aRefreshedGlobDoesNotGivePartOfALaterAppend` and `norDoesACacheThatTheAppendItselfRefreshes`.

**Cost.** A glob that matches files of ours is expanded twice. A read that has met a commit in this way must be repeated. Each query on a refreshed glob expands it once more.
A cache that has failed so also fails a new read that matches the very same folders, until it is dropped.
