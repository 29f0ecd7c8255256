# Five bugs that were still open after the last checks of 0.4

Those that are still open are [known issues](../docs/known-issues.md). Their causes are inferred from the code, and were not traced.
No fix was tried at the time for the first three, since it would have come too late to be tested. The last two are what earlier fixes left, and `RetriedJobTest` shows both.

## A window under a further window is computed twice

This has [since been fixed](bug-04-window-under-a-half-read-one.md).

## A batch refuses ISO days against some computed constants

This has [since been fixed](bug-04-days-against-computed-constants.md).

## A retry brings back a partition that was written by its path

The recorded check ran a job that wrote `DIR/day=2` by that path, and then overwrote `DIR` with other days. Its retry succeeded, and left day 2 there as well.
The two paths are two targets with two records. The first statement finds its folder gone and runs again, while the second finds all its files and is skipped.
It was [later fixed in part](bug-04-partition-written-by-its-path.md).

## A retry empties a partition before an insert with `IF NOT EXISTS`

An independent test of the fixes for writes found it. The retry's `TRUNCATE` deletes the rows and leaves the partition in the catalog, so the insert does not fill it again. The retry then fails.

## After a restore, an overwrite without rows is skipped

An independent test of the operator's tools restored a table from an older backup, and ran the overwrite that had emptied a partition again under its id. It succeeded, and the old rows stayed.
The run's record lies beside the folder and is not rolled back, and an entry without files has none to miss.
