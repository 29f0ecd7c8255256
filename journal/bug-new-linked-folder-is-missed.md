# A reader missed a linked folder that was set aside

**How it showed.** An independent test made `t/day=1` a symbolic link, and killed an overwrite of its target between the renames. Reads of `t` gave 200 of 400 rows. The test also saw `d/{a/,b/}` miss `b` once, without an error.

**Cause.** The link dangles, so Spark skips it, and the job's folder lies beside the target, off the reader's way. In the glob, the search took the last slash for one more level.

**Fix.** For each link on its way that dangles, `MissingFileSearch` looks at the target, at the folders above it that are gone too, and at the target's table. It drops a glob's last slash.

**Test.** In `InterruptedOverwriteTest`: `aReaderPutsBackTheTargetOfALink`, `soDoesItIfTheTargetsTableHasSetItAside`, and a case of `aGlobThatHasMissedAnyFolderFailsAndThenFindsIt`.

**Cost.** One more look at each local file that the search wants.
