# The rerun of an overwrite that reads another partition keeps later rows (open)

**How it shows.** A dynamic overwrite of the days 0 to 3 reads only day 9 of its folder. It is killed in its commit, and 50 rows are appended to day 0. Its rerun succeeds, and day 0 keeps the 50 rows.
No confirmed row is lost or doubled: it is as if the append had come after the overwrite. But a rerun that does not read the partitions which it replaces should replace them again.

**Cause.** The overwrite reads its own folder, so it has an exact digest, and its rerun completes the first run. `JobFolder.isAsItWasLeft` does not look for other files in a partition that is already replaced.

**What was tried.** Nothing, for lack of time. A rerun that wrongly runs again applies its change twice, which is worse, so a fix needs more than a quick test.

**Test.** `HiddenOwnInputTest.aRerunThatReadsAnotherPartitionReplacesTheRowsThatWereAppendedSince` is an expected failure.

**Found by** a tester.
