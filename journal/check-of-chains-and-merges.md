# A check of chains, the steps after a join, MERGE and four fixes

**Result.** `chains`, `lessAfterJoin` and `mergeStatements` gave no wrong row. One older fault was found and fixed: a write and a query disagreed on a seeded `rand` if the rows had nested columns.

The cases were chosen by reading the changes. They ran on Spark 4.3 with tables of 2,000 to 150,000 rows, and were compared with the mode `never`.

## What held

| area | cases |
| --- | --- |
| chains and unions, 66 writes | Outer, semi and anti joins in either place, null-safe keys, bands, and bushy chains. Branches with other types, constants, a column twice, no rows, subqueries or collations. Six of the queries also ran with `sharedTable`, `waves=3`, `resume=always`, `keysFirst` and 300 kB for a task. |
| generators, 28 writes | Padded rows, null and empty arrays, maps, two generators, 9,000 results for one row, and a lookup above. |
| distinct counts, 18 queries | Nulls, NaN, negative zero, collations, structs and an argument that throws on unmatched rows. At least six were computed without pairs; most others kept Spark's aggregate. |
| `ORDER BY`, 12 writes | The files, read by name, had Spark's order, with and without adaptive execution. |
| Delta's `MERGE`, 19 cases | Generated and identity columns, column mapping, schema evolution, deletion vectors, a change feed, constraints and double matches. The rows, the errors and the history's counts of rows were Delta's own. |
| nine killed executors | Three executors with I/O encryption, under a chain over a union (also with waves and `sharedTable`), a sort, a Delta `MERGE` and ordered fetches. Each run was exact. |
| two uses that pick among ties, 16 writes | `first`, `any_value`, `max_by`, `collect_list`, `row_number`, `lag` and a top 50 agreed with themselves. |
| compared sums | Windows, `DISTINCT`, rollups, pivots, infinities, NaN and subnormal values, with and without generated code. |

Iceberg's `MERGE`, a killed driver and older Spark versions were not tried.

A compared sum of 1e30, -1e30, 1 and 2 is 0, where Spark gives 3 in that order and 0 in some others. That follows from [the bins](sums-of-fixed-width.md), and was left as it is.

## A seeded rand beside nested columns

A write carries structs, arrays and maps as their leaves, and a query does not. The rows then came in another order, so that a split by `rand(42)` between a write and a query would lose some and repeat others.

| option | verdict |
| --- | --- |
| Give both forms the same order | All that depends on a row's width would have to agree between two encodings. Not built. |
| **No leaves if a value depends on the row's position** | Chosen. Such a write leaves nested columns to Spark's reader, as the query does. It also affects `rand()` and `uuid()` without a seed. The cost was not timed. |

## A missing test

[The sizes of a block's copies](bug-new-sizes-of-a-blocks-copies.md) had no test. `DamagedBlockOfAnotherExecutorTest` now puts a second copy on the driver, which saves a third executor. With the old call it fails.
