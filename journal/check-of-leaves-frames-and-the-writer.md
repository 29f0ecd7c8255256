# An independent check of nested leaves, the new frame and the cheaper writer

The aim was to make a value change between input and result, from PySpark and the command line, with all new paths on. None of the three changed one.
Two other things broke: [Spark's reader on uncompressed text](bug-new-sparks-reader-and-sliced-pages.md), and [Delta's CREATE TABLE AS](bug-new-delta-ctas-counted-as-a-fallback.md).

| what held | compared with |
| --- | --- |
| 20 queries, each under three sets of settings, with nested fields in keys, filters, conditions and projections. The files had nulls and empty lists at every level; reordered, missing, required, dotted and differently cased fields; old dates, INT96 and decimals; and tiny version 2 pages. Two of the queries also ran on legacy lists. | Spark's join and writer, both results read by pyarrow |
| Lists of 2 million elements in a heap of 1 GB, products of 4 million rows, and a struct of 165 leaves | the input, by pyarrow |
| A packed result | `verify` |
| A batch of eight jobs on the same tables, and an as-of join | 4dc6c761 |
| Iceberg and Delta as input, with swapped and re-added fields, and as output, with filters on nested statistics | Spark 4.1's joins and the formats' readers |
| Evenly spaced numbers with late extremes, binaries of up to 8 bytes, prefixed ids, growing dictionaries, wide deltas, and columns that stop being sorted | the input, by pyarrow and DuckDB; integers without nulls by fastparquet too |
| 2,300 columns in 1 GB; values of 5 MB in six columns in 800 MB; 100 columns in 750 MB, plain and partitioned | the input, by pyarrow |
| Eight full joins of 4.8 million nested rows on three executors, of which one or two were killed in each. Half used lz4 and half zstd, with each form of keys first. Then two such joins at once, beside a third that was cancelled twice. | DuckDB's count and sum of hashes |

On three cores, about 200 columns fail with an explicit lack of memory in heaps of 600 and 700 MB, as they do in 4dc6c761. They pass in 850 MB.

Only `NestedFuzzTest` tried rows that span pages; it passed on 40 new seeds. That the pool of arrays gives its memory back was checked by reading, and not measured.
