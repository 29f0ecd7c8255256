# A glob read the part that `cluster put` had copied

**How it showed.** An independent test of cluster operations stopped a `put` of `/clicks/2027-01-02`. A batch that joined `/clicks/*` then committed 26,700 of that day's 30,000 rows, although the day's folder did not exist.

**Cause.** The same as [W17](bug-w17-glob-reads-staged-files.md)'s: Hadoop's globs match hidden names, and Spark reads all below a matched folder. `put` and `get` staged their copy at the depth of its target.

**Fix.** `AtomicCopy` stages it under hidden folders that reach deeper than the target's deepest file. So any glob that could match a part of the target finds only a hidden folder in what it has matched.

**Test.** `AtomicCopyTest.noGlobThatCouldMatchTheCopyReachesItsUnfinishedFiles`.

**Cost.** A few more folders for each copy. What an earlier version has left is still removed by the next copy into that folder.
