# An independent check of the streamed join, copied chunks and page indexes

**Result.** No row was wrong or lost. Streamed joins that ran at once could exhaust the heap, which `TableBudget` now prevents.

## What broke

Eight joins, each with a forced table of 200 MB, ran in FAIR pools in one heap of 1,200 MB. The application ran out of heap, while eight shuffled joins finished.
Each table may take 45% of the unified memory, and we relied on Spark to refuse more. But Spark grants a charge by evicting those of other tables, which running tasks still hold.

Now the driver lets all tables together take what one may. A join reserves its estimate before `build` and its real size afterwards, and is shuffled if either does not fit.
In the same run one join was streamed, seven were shuffled, and all had the digest of the shuffled joins. A budget on each executor would need no estimate, but an executor learns only through
the collector that a table is gone. Tables that are all far larger than their estimates can still overrun the budget during `build`. `TableBudgetTest` covers only the arithmetic; the run was by hand.

We first tried tables of 100 MB on four cores without pools, and those passed.

## What held

| what was tried | compared with |
| --- | --- |
| 18 joins on three executors, each with one killed in `probe`, `route 1`, `join 1` or `pad table`: full joins with copied chunks, semi and anti joins that build the left side, an aggregate as the table, and a chain | DuckDB, row by row |
| Three of those had `rand()` in the table's key | each row is there, with one key, and is either paired or padded |
| Six batches of 14 joins of two tables, with various types, conditions and filters; 61 were streamed | DuckDB, row by row |
| Copies of up to 34 columns, flat and nested, from pyarrow, Polars, DuckDB and Spark, with NaN, unsigned numbers, INT96, ancient dates, legacy rebasing, reordered fields and a renamed column | Spark's join; the rows that the other three read; the statistics of 2,042 flat chunks against their values |
| 17 filters on four results with page indexes, three of them with the smallest encodings, in Spark 3.5, 4.1 and 4.3 | each filter computed as a column |
| `SqlFuzzTest` and the streamed case of `SharedJoinPropertyTest`, 40 seeds each from 7100, without the broadcast join and before the budget | their own references |
| Partners of 1 MB, copied and not | the values |
| Eight queries with casts that can fail | Spark's rows or error |
| `sparse` and `bid-requests` streamed, and `enrichment` shuffled with the smallest encodings | `verify` |

pyarrow 27 writes pages of version 2 by default, so its files are not copied unless they were written with `data_page_version="1.0"`. From reading, a limit on the result's rows also prevents copying.

Not run: copies from or into Iceberg and Delta tables, HDFS, object stores, and filters on page indexes in readers other than Spark.
