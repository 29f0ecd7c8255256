# The rerun of an overwrite that read another partition kept later rows

**How it showed.** A dynamic overwrite of the days 0 to 3 read only day 9 of its folder. It was killed in its commit, and 50 rows were appended to day 0. Its rerun succeeded, and day 0 kept the 50 rows.
No confirmed row was lost or doubled, but the rerun was asked to replace that day.

**Cause.** The overwrite reads its own folder, so it has an exact digest, and its rerun completed the first run. Nothing looked for other files in a partition that was already replaced.

**Fix.** Before a rerun completes an overwrite, `ReplacedPartitions.laterFile` compares those partitions with the first run's manifest. If one has another file, `RerunPolicy.overLaterFile` decides:

| the rerun | what it does |
| --- | --- |
| reads the very files that the first run recorded, and none of its paths overlaps a partition of that run | runs again, and replaces the later rows |
| any other, such as one that reads the whole table under a filter, or a batch's line | fails with `AMBIGUOUS_RERUN`, and names the file. `complete` keeps the later rows, and `keep` runs it again. |

The overlap is `OwnInput`'s old test, asked of each partition instead of the folder. The record's `inputs` now covers the replaced files too. Its `statement` is unchanged, so older records are still recognised.

**Options that were dropped.**

- *Record no digest if the first run reads none of the partitions that it replaces.* A glob such as `day=*` matches a new partition only in the rerun, which would then read its own output.
- *Judge by the rerun's paths alone.* That was the first version. But a glob of files may match in a partition only in the first run, and the digest leaves those files out. A second run would lose their rows.
- *Let `JobFolder.isAsItWasLeft` fail on such a file.* That takes away `complete`, the only right choice for an overwrite that does read the partition.
- *Work out from the filters which partitions are read.* It would save one question, at the price of more inference.

**Test.** In `HiddenOwnInputTest`: `aRerunThatReadsAnotherPartitionReplacesTheRowsThatWereAppendedSince`, and the four after it.

**Cost.** A rerun lists each replaced partition once. One that reads those partitions now asks if rows were added there, where it used to complete the first run and leave them unchanged.

**Found by** an independent test.
