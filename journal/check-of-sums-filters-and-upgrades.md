# An attempt to break exact sums, ordered fetches, restated filters and upgrades

Each suspicion was run on the command line or in PySpark, against the mode `never` or against counts worked out by hand.

| input | what happened | fix |
| --- | --- | --- |
| two uses of `first` or `collect_list`, joined on that value, under an `avg` of the same table, on two executors | 0 rows for 2,501, without a fault. Spark's own plan lost them in one run of two. | `TagOrderedFetches` took three aggregates for one chain because one was above the others. It now skips only those that are above all the lowest. |
| a CSV's figures under `ROLLUP`, `UNPIVOT`, `INTERSECT`, `array_max`, `sort_array` or a lambda | They were ordered as text, so the maximum of 9 and 10 was 9. | `NumbersAsText` follows those too. |

The tests are `TwoHostsTest.alsoUnderAThirdAggregateOfTheSameTable` and `TextTablesTest.numbersThatAreTextAreNotOrderedUnlessTheSchemaSaysSo`.

**What held.**

- Exact sums, in 39 queries on Spark 4.3 and 24 on 3.5: nulls, NaN, `DISTINCT`, `FILTER`, windows, moments, empty groups, rollups and subqueries.
  They differed from Spark's only in covariances and regressions over an infinity or an overflow, such as NaN for infinity. `regr_slope` and `regr_intercept` are not made exact.
- Ordered fetches on two executors: coalesced, split and local reads, empty blocks, no adaptive execution, and one killed executor.
- `DELETE`, `UPDATE` and `MERGE` on Delta and on both modes of Iceberg, and two streams, on Spark 4.1. Parquet and Delta still prune partitions, and JDBC still gets its filters.
- A truncated cached block under one or two shuffles of an RDD was `CORRUPT_INPUT`. A whole cache was not refused, even after its executor was killed.
- 16 combinations of timestamps and rebase modes, with both writers, on Spark 3.5 and 4.3. No folder got two encodings, and no time moved.
- A second spelling of a partition was refused while the first job was held in its commit. The same spelling, another value, and another spelling after a killed job all committed.
- 20 CSV files of 9 MB gave the types, rows and errors of their small copies. 40,000 random texts passed through the lexer unchanged.
- A batch that f7e19290 left in its second commit was finished with every row once. So were two appends that 4dc6c761 left half done, one with a filter on doubles and one with a compared sum.
- The rerun of a killed overwrite replaced a later file, or asked if it had read that partition.

**Costs.** These are wall times on a very busy machine.

| query | `never` | default |
| --- | --- | --- |
| this year's sum against last year's, over 6 million rows in 100 groups | 1.5, 1.4, 1.0 s | 6.5, 3.4, 3.4 s |
| the same in 2,000 groups | 2.4, 2.0, 1.6 s | 17.7, 13.8, 14.1 s |
| the same in 400,000 groups | 16.9, 11.3, 10.4 s | 34.0, 19.4, 21.5 s |
| one moving average against another | 4.3, 4.2 s | 10.8, 14.2 s |
| a self-join of sums with 600 map tasks, coalesced | 31.7 s | 34.7 s |
| the same with 100 reducers | 19.5 s | 46.6 s |

Spark sorts the rows of an exact sum once a task has 128 groups. With `spark.sql.objectHashAggregate.sortBased.fallbackThreshold` raised, 2,000 groups took 3.1 and 2.9 s, against 11.5 and 7.4 s in that run.
A state of fixed width would avoid the sort. That was not tried.

**What is left.**

- If a struct, `inline` or `stack` holds a CSV's figures, ordering any of its other texts is refused too.
- Iceberg does not prune by `p = 0` or `p > 0.5` where the partition column is a double.
- Where the rebase modes differ, Spark's writer may refuse a time of the year 1500 that evenjoin's writes correctly.
