# Less work after the join

**Decision.** A written `explode`, `posexplode` or `inline` is a step of the write's projection. The arguments of `count(DISTINCT)` are grouped before the pairs are made. A written `ORDER BY` takes its
ranges from a sample of the join's units. The setting is `spark.evenjoin.lessAfterJoin`.

The figures are CPU seconds of the tasks, for Spark 4.1 on four threads of a busy machine, with 3 million clicks under a time window.

## Generators

A generator gives a row any number of results, as a lookup does, so `RowMapper` already kept tiles whole and evaluated padding as a row of nulls. Three runs took 7, 6 and 5 seconds, against 9, 8 and 8 before, and 12 for Spark.

`RowMapper` copies a row for each result. With the array itself in the row, that is quadratic in its length. So columns that no later step reads become nulls, and a generator whose array or text is kept stays Spark's.
Moving the generator below the join was not tried, since that shuffles the longer side.

## Distinct counts

The first plan was to drop duplicates inside each tile's chunks. But `AggregateBeforeJoin` already did that for `DISTINCT`, and a distinct count only needs its arguments as further grouping columns.
That also keeps a `count(*)` or a sum beside it right, which dropping rows would not.

It does not apply under a band if both sides have grouping columns, nor to `dropDuplicates` by some of the columns. Its gain was not timed.

## Sorts

Spark runs the last stage under a sort twice, the first time only for the bounds of its ranges. Its shuffle takes no bounds from outside.

| option | sample | map stage | verdict |
| --- | --- | --- | --- |
| Spark's own | 2.1 | 4.9 | |
| Give Spark's sampling job fewer rows than its shuffle | | | Not built. Nothing tells a task which of the two it serves, and a wrong guess would lose rows. |
| Shuffle by a column whose hash is the row's range, added row by row | 0.3 | 6.2 | The second copy of each row cost nearly all that the sample saved. |
| **The same column, added in generated code** | 0.5 | 7.1 | Chosen. It was timed once, on a far busier machine, where the unchanged last stage took 6.8 in place of 5.3. **So no net gain has been shown.** |

The sample joins one bucket in eight. It visits all tiles, since those of a band differ in just the times by which users sort, but it picks their pairs without listing the others.

Timed again with 5 million clicks, warm and in turns, the whole statement took 26, 24 and 27 CPU seconds with this sample, and 29, 28 and 26 with Spark's. The sample itself took 0.4 in place of 3.4.
