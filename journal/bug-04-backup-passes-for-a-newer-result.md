# A restored backup got the newer result deleted

**Found by** an independent test of the operator's tools.

**How it showed.** A driver died between its renames, and an older backup was copied to the missing folder. The next job deleted the result that was set aside. The other way round, a winner that had removed its manifest did not count, and the loser's old rows stayed for good.

**Cause.** Any `_manifest.json` was taken for a newer result, and nothing else was.

**Fix.** The times of the two manifests are compared, and every result [keeps one](bug-04-manifest-among-text-files.md).

**Test.** `LocalCommitTest.aCopyOfAnOlderResultDoesNotCountAsANewerOne`.

**Cost.** If a winner's clock is behind, the old result stays aside until the user deletes it.
