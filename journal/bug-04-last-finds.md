# Five bugs that were still open after the last checks of 0.4

All five are [known issues](../docs/known-issues.md). Their causes are inferred from the code, and were not traced.
No fix was tried for the first three, since it would have come too late to be tested. The last two are what earlier fixes left, and have no test.

## A window under a further window is computed twice

An independent test of the last fixes joined two uses of a `row_number` with ties, ordered by a cast. Only one use read a `lag` above it.
The join gave 152 of 1,000 rows. It gave all of them without the cast, or if both uses or neither read the `lag`.

The fix for the order of rows (`e32eb115`, `3507c33d`) caused it, although that was not bisected. Version 0.3 and stock Spark lose those rows too.
`ComputeOnce.withoutIdleUses` unmarks the unread window, so the join's inferred `isnotnull` lies directly on only one use of the lower window.
The uses then have different filters and a function that might fail, and stay apart. `ComputedOnceTest` shows it.

## A batch refuses ISO days against some computed constants

An independent test of the last fixes found that a batch over JSON refuses `day >= left('2027-01-05 03:00', 10)`, and the same with `to_date`, `now()` less an interval, or a subquery. Version 0.3 commits the right rows.
`NumbersAsText.constantOf` needs an expression that it can evaluate, and Spark replaces these only in its optimizer. `StatementInputsTest` shows it.

## A retry brings back a partition that was written by its path

The recorded check ran a job that wrote `DIR/day=2` by that path, and then overwrote `DIR` with other days. Its retry succeeded, and left day 2 there as well.
The two paths are two targets with two records. The first statement finds its folder gone and runs again, while the second finds all its files and is skipped. `RetriedJobTest` shows it.

## A retry empties a partition before an insert with `IF NOT EXISTS`

An independent test of the fixes for writes found it. The retry's `TRUNCATE` deletes the rows and leaves the partition in the catalog, so the insert does not fill it again. The retry then fails.

## After a restore, an overwrite without rows is skipped

An independent test of the operator's tools restored a table from an older backup, and ran the overwrite that had emptied a partition again under its id. It succeeded, and the old rows stayed.
The run's record lies beside the folder and is not rolled back, and an entry without files has none to miss.
