# Whose statistics may skip a row

One list, `TrustedStatistics`, says whose bounds and null counts may skip rows. An unknown writer's skip nothing. A result has only statistics that evenjoin computed.

## The problem

Three places decided this, each in its own way, and the one for windows believed everybody. [A1](bug-03-a01-false-statistics.md) committed 0 of 751,021 rows.

## What the writers' trackers say

| writer | false statistics | trusted for |
| --- | --- | --- |
| parquet-java from 1.10 | None found, apart from NaN, which `SafeFilters` handles. Its rewriter keeps another writer's statistics. | everything, unless rewritten |
| evenjoin | Version 0.3 passed on the statistics of copied chunks. | everything, from 0.4 |
| Arrow C++ | Bounds of a categorical came from its first chunk only (apache/arrow 15042) or missed batches (34106, mended in February 2023). Nulls under lists are miscounted (51097, open). | flat columns, from 12 |
| DuckDB | An independent test saw false null counts from 0.8.1, whose footer has no version. Merged bounds of wide decimals were wrong (duckdb/duckdb 23504). | flat signed integers, if the footer has a version |
| arrow-rs | Decimals in byte arrays are ordered without their sign (apache/arrow-rs 10860, 11073). | flat signed integers, from 50 |
| Polars | A false maximum of plain integers (pola-rs/polars 7842), unsigned numbers (15323), decimals (29347) and multiplied null counts (29321). Its footer long had no version. | nothing |
| fastparquet | A categorical's bounds follow the order of its categories. | nothing |

The search of the trackers was not exhaustive. The limit of 50 for arrow-rs is a margin, and not the release of a known fix.

## Options

| option | verdict |
| --- | --- |
| Strip untrusted statistics when a footer is parsed. | Estimates of sizes use them as hints, which is harmless and helps the load bound. So only the two ways to skip ask the list. |
| Give copied chunks no statistics. | Readers of the result would lose all skipping, and table formats need them. |
| Compute them while the chunk is decoded for its check. | Chosen. It deleted the rules for whose statistics to pass on, and the shortcut for key columns, which are now decoded twice. Nested leaves get none. |
| Hand Spark's reader no filter at all. | It would stop skipping in Spark's own files. It now reads the footer once more, and gets filters only where page indexes and Bloom filters are trusted too. |
| In `verify`, turn off DuckDB's filter pushdown. | That optimizer also makes joins of filtered products. An `OFFSET 0` over the scan stops only what would reach the reader. |

A wrong guess: the `OFFSET` alone is not enough. On a file of fastparquet's, DuckDB 2.0 still counted 0 of 10,000 rows, because it propagates the bounds upwards. With that optimizer off as well, all four trial queries were right.

## What is left

A trusted writer's footer can be damaged, and it has no checksum. A query that evenjoin does not commit uses Spark's own scan for a side that Spark computes, and that scan believes any writer.
