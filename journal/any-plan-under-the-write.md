# Any plan under evenjoin's write

**Decision.** If a query has a large join anywhere, and only known operators around it, Spark's last tasks feed evenjoin's writer, and evenjoin commits. Each large
join under such a write is evenjoin's. The setting is `spark.evenjoin.wholeStatements`.

## The problem

In a night of 25 statements of an advertising firm, 13 gained nothing from the jar, and 9 had no atomic commit. One `coalesce(16)` after a join took the commit away, and only `EXPLAIN` said so.
A chain of joins lost it because its lower join counted as a sixteenth of its input.

## Where adaptive execution goes

| option | verdict |
| --- | --- |
| Around the write, as for `EvenJoinWrite` | Not built. Each stage would decide anew whose write it is. All stages but the last would run outside the write's attempts, so a join that came out differently would fail the statement. |
| Below the write, which Spark does for a `V2CommandExec` | Chosen. The write is decided once, and a failed attempt gets a new adaptive plan. |

The second needs the node `RowsToWrite` at its root. Spark plans the root anew as the answer of a query, and would then run a last `LIMIT` or `OFFSET` as for `collect`.

An adaptive plan rests on the first rows of its shuffles. It reads no partition that was empty, and drops a limit that was not reached. So running only the last stage again is wrong if
[a shuffle has come out differently](one-content-of-a-shuffle.md), and `StalePlans` asks for a new plan then.

## The writer did not keep order

Nothing had needed it. Reading the writer showed three ways in which it changed the order, and the tests of order failed until they were fixed:

- The spilled rows of a partition folder were replayed from the last record to the first. All records but the first are now read twice, which was not timed.
- A batch of one row that began with a null was taken for padding, and went to another row group.
- A task's files were numbered without leading zeros.

## Which joins are large

Whether the write is evenjoin's rests on the listed bytes of the tables. Whether a join is evenjoin's still rests on the estimate, since a wrong one costs only time. In it, an outer join no longer shrinks the side that it keeps.
Taking every write over a join would have made the commit independent of any size, but would change the files and the time of each tiny statement. That is what `onWriteFallback=fail` does.

The first version took every large join. Three even joins that were then grouped by their key gained nothing, since Spark's join spares that shuffle. They took 18, 21 and 6 CPU seconds against Spark's 17, 20 and 5,
under an aggregate, a window, and an aggregate of bucketed tables. Such a join is now taken only on evidence of skew, and its write is still evenjoin's.

For Iceberg, Spark's shuffle by partition stays in the plan. There are no tiles to keep whole, and without it each task would write into each partition.

## Evidence through unions and joins

A sample now follows a side into the eight largest tables of a union, and into a lower join's side whose rows are likely all kept. An inner join with a filtered table stops it, because a
star query would otherwise show the skew of rows that its dimensions remove. That was reasoned, and not measured.

## Times

Spark 4.1 on six threads of a busy machine, with 5 million clicks and 1.5 million impressions. These are seconds of single runs, in turn, and repeats on this machine differ by a third. Before,
the jar took about as long as Spark for each. All results equalled Spark's, and all had evenjoin's commit.

| after the join | Spark | with the setting |
| --- | --- | --- |
| a third table on the same key, as the first statement of the run | 15.3 | 14.0 |
| three more tables, on other keys | 16.9 | 11.7 |
| `count(DISTINCT)` | 13.0 | 7.8 |
| percentiles | 5.8 | 3.8 |
| two windows | 19.7 | 14.3 |
| `dropDuplicates` | 11.8 | 6.1 |
| `explode` | 7.8 | 4.2 |
| `repartition` | 12.6 | 4.8 |
| `sortWithinPartitions` | 13.7 | 8.5 |
| `ORDER BY` | 16.9 | 7.9 |
| nothing, but the tables are bucketed | 6.7 | 2.2 |
