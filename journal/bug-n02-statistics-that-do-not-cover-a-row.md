# N2: rows were skipped by statistics that do not cover them

**How it showed.** pyarrow and Polars write 4, NaN, 4 with both bounds 4, as Parquet's format asks. The filter `x <> 4` lost the NaN, and `verify` approved.
[We had assumed](filtered-scan.md) that Spark and parquet-java know the rules for NaN. They are right only for parquet-java's own files, which break that rule of the format.

**The kind.** We ran 40 filters under a join, on Spark 4.1, over 4,000 doubles with runs of NaN, nulls, infinities and each zero. The truth was each filter computed as a column.

| input | filters with a wrong count, without the fix | with it |
| --- | --- | --- |
| pyarrow, small row groups | 11 | 0 |
| pyarrow, one row group with small pages | 3 | 0 |
| Polars, small row groups | 8 | 0 |
| Polars, one row group with small pages | 3 | 0 |
| DuckDB | 0 | 0 |
| ORC of pyarrow | 4 | 0 |
| a table of PyIceberg | 7 | 0 |

Reading Spark's translation, parquet-java's filter and Iceberg's evaluators gave more cases. `SafeFilters` lists them: a time between two milliseconds, a decimal
that a narrower file cannot hold, text that is not UTF-8, and `IS DISTINCT FROM` where nulls were not counted. Iceberg also orders UUIDs as signed numbers, and found no row for
`u = 'e000...'` in a table of PyIceberg's. Delta and Iceberg can answer `max(x)` from their bounds.

**Options.**

- Fix only `RowGroupFilter`. That leaves every side that Spark reads, and the files that Delta and Iceberg drop before we see the scan.
- Remove filters from the physical scans. Both table formats have chosen their files by then.
- Turn off filter pushdown. That gives up all skipping, and does not reach the table formats either.
- Restate the comparison in the optimizer, so that no source recognises it. We chose this, since one rule then covers bounds, page indexes, dictionaries, Bloom filters, ORC,
  Spark's cache and both formats. `greatest(x, x)` is Spark's own expression and takes any ordered type, so other extensions can still run the plan. Should a later Spark simplify it,
  `UncoveredValuesTest` fails. The rule runs among the operator rules, because Delta's rule may precede ours in any later batch.

**Which queries.** All, unless the mode is `never`. The rule thus changes answers that stock Spark gets wrong.
At first it took only queries with a join or a subquery, so that others kept Spark's plan and speed. But a DataFrame that is filtered and then cached, checkpointed or made an RDD is such a query, and its rows were gone before any join was known.
The optimizer cannot tell what will become of a query's rows, and the true answer counts for more than Spark's. See `aFilterThatWasCachedBeforeTheJoinHasKeptThem`. The rules for Iceberg's UUIDs and deletes follow.

A query without a join keeps every safe filter, and loses only the skipping by those that `SafeFilters` lists. The common one is `>` on floats, which now reads the whole column.
Over 20 million sorted doubles of which 0.5% pass, that took 0.96 s against 0.89 s with f7e19290, on a machine so busy that an unchanged query took 0.92 s against 0.67 s. On a large sorted table the cost is that of a full scan.

**The optimizer's fixed point.** `withHiddenLists` looked for hidden columns only in a subquery's top projection. If a second constant was folded one pass later, each new projection exposed the other column again, up to the limit of iterations.
It now looks through all the projections on top. See `eachColumnOfASubqueryIsHiddenOnce`.

**What still skips.** On floats: `<`, `<=`, `=`, `IN`, `BETWEEN` and tests for null, unless the constant is NaN or a zero that would pass. Our scan of a plain folder also skips by `>` and `<>`
in the files of evenjoin and of parquet-java 1.10 to 1.17. Elsewhere such a filter now reads everything; that cost was not measured.
We first extended this trust in a writer's name to tables, and an older test failed: it gives a file of parquet-java the bounds of Arrow. Tables keep their stricter rule.

**`verify`.** We tried 66 queries on each of 21 files of three writers, in DuckDB 2.0:

| DuckDB | wrong answers |
| --- | --- |
| by default | 108 |
| without statistics propagation | 56 |
| without filter pushdown too | 4, all joins on NaN |
| without join filters too | 0 |
| `can_have_nan = true` alone | 4, all in a `min` or `max` over zeros |

We took the last, since it keeps DuckDB's plans, and `verify` compares no such aggregate.

**Other uses.** `ScanEligibility` uses a date's minimum only where the chunk has bounds or is all null. Sizes from statistics affect only speed. The command line prunes Iceberg's files only by partition,
and [its deletes](bug-n01-iceberg-values-of-other-classes.md) by bounds.

**What we write.** A chunk with a NaN has no bounds, nor has its file in a table, a bound of zero covers both zeros, and nulls are always counted. pyarrow, Polars and DuckDB gave the same
count with and without pushdown for 30 filters on each of two results with those values.

**What is left.** These come from reading, and were not run.

- `0 IN (SELECT x ...)` missed a -0.0 until [a later fix](check-of-inputs.md).
- Statistics that are simply false are believed.
- Delta was tested only on files of its own Spark writer, and that test passes without the fix. Tables of delta-rs go through the same rule.
