# Times as pandas and Arrow store them

**Found by** an independent test of the command line with other writers' files. 0.3 and stock Spark have all three.

## Partition folders

pandas names the folder of a time `day=2027-01-05%2000%3A00%3A00.000000000`. We read that as text, and `day = '2027-01-05'` committed no row for two. `BETWEEN` lost its last day.

**Cause.** Folder names of one padded form counted as safe to compare as text. They are among themselves, but not with a constant of another form.

**Fix.** Such a column gets the mark that [JSON's ISO times](inferred-text.md) have. Ordering it against another form is then refused with the remedy, a `CAST`.
A marked column that has a midnight is now also refused in `=` and `IN` with a quoted date, in JSON too. A `TIMESTAMP` constant still works, and so does a `DATE` if all are midnights.

We did not infer a timestamp, although that made the filter right. The manual promises that a folder's value keeps its spelling, and the column would change its type in users' results.
When we tried it under `Europe/Berlin`, the folders of 02:00 and 03:00 on 2027-03-28 also became one value, since that day has no 02:00 there. By the code, times without a fraction have that fault already.
A first version tested equality on computed text too. By reading, that would have refused `split(day, ' ')[0] = '2027-01-05'`.

An independent test of the fix found that equality went unchecked in a batch's statements and nested fields. It also found refusals of a `DATE` against midnights in UTC, and of a date that a column of mixed forms really holds.
All four are mended: the check now follows whether a value is a column's own.

**Cost.** `>=` and `<` against a `DATE` or a shorter spelling are right as text, but are refused for hours, as they are in JSON. That is a known issue.

**Tests.** In `InferredTextTest`, `theFoldersThatPandasMakesForTimesAreComparedAsTimesOrNotAtAll` and `onlyAMidnightItselfIsRefusedEqualityWithItsDate`.

## What is left

Each has an expected failure in `TimesOfOtherWritersTest`, and no fix was tried.

- Equality with a time of day in another form matches nothing, and nor does a key of midnights with one of dates. A date is not refused against a column of mixed forms. Refusing all other forms would also refuse a sound filter against a placeholder, such as `at <> '0001-01-01 00:00:00'`.
- Spark's reader cuts the nanoseconds of INT96, so two keys that are 1 ns apart gave four pairs for two. Only a reader of the raw values could notice.
- Hadoop's local file system makes the name of a checksum file as a relative path, which may have no colon.
