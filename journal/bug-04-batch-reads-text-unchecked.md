# A batch's statements read CSV and JSON without the checks of `join`

**Found by** a reading of the fixes of the input formats, and by an independent test of [the first fix](bug-03-new-batch-reads-nulls.md).

**How it showed.** `max` of `9` and `10` was `9`, `10.555` was rounded to a `DECIMAL(9, 2)`, the second JSON value of a line was lost, and so was a dangling link. After the first fix, a table with the column `_corrupt_record` failed.

**Cause.** Statements used Spark's readers, and were planned before a link could be required to lead anywhere.

**Fix.** `StatementText` hands a statement's tables to the surveys and the reader of `join`. The first fix had held that impossible, since a table has Spark's defaults and its columns by position. Those are now only the surveys' arguments.
A bad file or a dangling link fails the statement in its turn, so the other lines still run.

| option | outcome |
| --- | --- |
| Survey in the tasks. | It needs no pruning and no driver. But no task sees all headers, or all of a column's values, and one split cannot know whether its file may be split. Not built. |
| Survey, but keep Spark's reader. | It would have to refuse the doubled quotes and quoted line ends that Spark misreads. Not built. |
| Survey the whole table on the driver. | One day's statement would read all days, and fail on any. So the optimized plan selects the partitions first. |
| Refuse every implicit cast of an undeclared column. | All columns of such a CSV are text, so `sum(price)` and `id = 2` would fail. The mark now lists the types that keep every value. |

Thirty ordinary statements were compared with the earlier build. That found two needless refusals, `year(ts)` and a sum over `1.5` and `3.10`, which were fixed. The only other difference was `ORDER BY` of figures.

An independent test then found two regressions: two views of one partitioned folder got each other's files, and a value in an unused column failed a statement. A scan is now known by all its options, and only used columns' types are checked.
It also showed that `mode 'FAILFAST'` or any option of Spark's own turned all checks off, and that `inferSchema` joined `007` to `7`. Such a table now keeps the marks of its text if the survey can read it, and that code is an error.

**Test.** `StatementInputsTest`.

**Cost.** The driver reads the files once before the statement. A CSV with quotes or line ends in its fields is one task. A batch that sums 222 MB of CSV on 32 cores took 11.1 s (10.8 to 11.2) instead of 6.7 s (6.5 to 7.2), in three alternate runs with equal answers. The untimed first runs took 57 s before the change, and passed the limit of 60 s after it.

**What is left.** A table with a lenient `mode`, or with an option such as `comment` that our reader lacks, keeps Spark's reader. So do zstd files and the legacy parser of times. The declared types of JSON's nested fields are not checked.
