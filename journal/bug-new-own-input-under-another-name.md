# The rerun of an overwrite applied twice if its own input had another name, or had been collected

**How it showed.** A dynamic overwrite that added 1 to 40 rows of its own folder was interrupted in its commit. Its rerun succeeded, and left 39 rows that had got 2. It had read the folder

- through a viewfs mount table,
- through a catalog's table whose partitions have their `LOCATION` there, or are links to it, or
- through `collect` and `createDataFrame`, where the rerun did not ask.

It also added 2 if the first run had found none of the partitions that it read, and the table was repaired before the rerun. All but that form and the catalog's needed `readIncomplete=true`.

**Cause.** `OwnInput` saw no sign of the folder, so [the overwrite recorded no digest](bug-new-own-input-behind-a-cache.md), and simply ran again.

**Fix.** `OwnInput` resolves mount tables, asks the catalog where a table's partitions lie, and looks at the query before the optimizer too. Those reruns complete the first run.
It takes local rows for possible rows of the folder, unless they stand in a `VALUES` clause. So it does those of a Python data source, a Python table function and the functions that map whole partitions,
in which an independent test read the folder with pyarrow. Such a rerun asks.
At first it completed the first run if the local rows were the same. The test showed that an overwrite which had never read its folder then kept the rows that were appended in between, and that the rows' digest took 7 s for 600,000.

No plan shows every way: a constant may come from `max` of the folder. But a Spark with the jar reads an interrupted commit only in the statement that writes it, or under `readIncomplete`.
So under that setting an overwrite fails with `AMBIGUOUS_RERUN` if its folder has an interrupted overwrite that it has not completed, whatever its inputs. `keep` lets it run.
At first only one without a digest counted, and the test got past that with a plan whose shape depended on the rows.

**Still open.** A program may read the folder without the jar, or turn the setting off again before it writes, and make constants of what it found. Its rerun is the very statement of a program that was given those constants,
and that one must simply run. So no fix can exist. Nor is an ordinary UDF or another program's connector taken for a reader of the folder, since every rerun with one would then have to ask. `HiddenOwnInputTest.soDoesOneWhoseConstantAnotherReaderHasTakenFromThePart` is an expected failure.

**The proof, checked again.** Take two programs after the same interrupted overwrite. One reads `max(v)` with pyarrow and gets 1; the other is given 1 by its operator, who has corrected a parameter.
The plan, the settings, the folder and the record are equal bit for bit, and a reader without the jar leaves no trace. The first must not run and the second must, so no rule is right for both.
The only safe rule asks whenever an interrupted overwrite comes again with any other constant, UDF or connector. That stops each scheduler's retry that carries its attempt's id, against
`anOverwriteFromTheValuesOfAStatementSimplyRunsAgain`. A driver could remember that it has read the folder under `readIncomplete`. That would pass the expected failure, which stands in for the other reader, and leave the bug.

**Test.** `HiddenOwnInputTest`, and `ObjectStoreWriteTest.theRerunOfAnOverwriteOfItsOwnCachedRowsAsks`.

**Cost.** After an interrupted commit, the rerun of an overwrite of partitions asks if it has such rows, or if `readIncomplete` is on.
An overwrite asks the catalog once more for the partitions of a table that it reads without pruning, and resolves each viewfs folder that it reads.

**Found by** reading the code. An independent test found the partitions' locations.
