# Filters under the join

**Decision.** A side that is a file scan under deterministic filters and projections keeps our Parquet reader. Spark's generated code evaluates
them on its batches, and row groups that the statistics rule out are dropped on the driver, before the rows are divided into tasks.

## The problem

Any filter or cast sent a side through Spark's reader and its rows. On `nightly` 1, a filter on each input took the write from 1.9 s to 3.7 s.
Spark also cuts a table by bytes before it prunes, so a filter on a sorted column left a few tasks with all the rows: a load ratio of 2.04.

## Choices

- **Who judges statistics.** Comparing least and greatest values looks easy, but NaN, signed strings, old writers and calendars all have rules, and a mistake
  loses rows silently. So Spark translates the filters and parquet-java judges them, as in Spark's reader. We use neither dictionaries nor page indexes to prune.
- **Errors.** Spark does use those, and so never evaluates `1 / x` on a page that `day = 5` rules out. We evaluate the conjuncts that cannot fail first, so
  the others see no row that they would not see in Spark. The price is that Spark may fail on a row that we drop first; the result does not depend on that row.
- **UDFs and random functions stay with Spark.** Our reader scans the keys twice, and a side that Spark computes is computed once.
- **The profile reads all rows of a filtered side,** and not a sample of its row groups. A sample is scaled to the footers' rows, which the filter does not keep;
  and a filter often follows the files' order, so a sample of row groups would misjudge it. In return each task's cost is exact.

[The figures](projection.md#the-figures) are with those for expressions over the join.
