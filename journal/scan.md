# Why we have our own Parquet reader

**Decision.** Our own reader decodes flat Parquet columns straight into our column batches, and Spark's reader takes the other
columns. Scan tasks have equal numbers of rows, and may start inside a row group, so that even one giant row group is read by many
workers.

**Since 0.1.** Scan tasks are [sized by bytes as well as rows](load-bound.md#wide-rows-in-the-scan).

## The problem

The operator works on columns of longs and bytes, and reads each table twice: first the keys, to sample them, and then everything.
Its first version used Spark's vectorised reader and copied from it row by row. That had two faults.

- **Cost.** Spark decodes a page into a column vector, and we then copied each value out again, with an object for each string.
- **Uneven tasks.** Spark splits by bytes, and never inside a row group. A table that is one giant row group is scanned by one
  worker, and scanned rows count in the load that we promise to keep even.

## What was measured

CPU nanoseconds a row for the whole process, with 8 threads, for [the workloads](../workloads/README.md) at scale 1. These are
single runs on a busy machine, so trust only the ratios. *Cold* is a JVM's first job, and *warm* its fourth. *Spark* is its
vectorised reader plus the cheapest copy into our columns that we could write, a typed loop for each column. That is faster than
the row-by-row copy that we really had.

| table | Spark, cold | Spark, warm | ours, cold, first version | ours, cold, now | ours, warm |
| --- | --- | --- | --- | --- | --- |
| `nightly` left, 6 columns | 456 | 289 | 326-389 | 185-218 | 105-155 |
| `nightly` left, the key alone | 253 | 108 | 241-339 | 106-122 | 55-73 |
| `composite` left: UUID strings, Snappy | 450 | 240 | 342 | | 144 |
| `wide` left, 40 columns | 2,595 | 990 | 2,388 | | 495 |
| `wide` right, values of up to 1 MB | 3,630 | 1,330 | 4,080 | | **1,840** |
| `time-sorted` right, one row group, 16 tasks | 377 | 188 | 1,755 | | **762** |

The whole join of `nightly` at scale 1 on 8 cores, before and after:

| | sampling stage | map stage | CPU of the process |
| --- | --- | --- | --- |
| Spark's reader, row by row (2 runs) | 2.2-2.3 s | 3.8-5.3 s | 70-78 s |
| ours (4 runs) | 1.0-1.3 s | 2.1-2.8 s | 46-60 s |

To repeat the second table, add `--conf spark.sql.parquet.fieldId.read.enabled=true` to a join: our reader does not support that
setting, and leaves the scan to Spark's. The code before commit `0c7a71a` has Spark's reader alone.

## The wrong guess: fewer classes would make it fast in a cold JVM

The first version was twice as fast as Spark when warm, but no faster when cold, which is how a command-line job runs. It read
words through a `VarHandle`. Once compiled, that is one instruction. Before that it is a chain of calls, each with profiling
counters that all threads write to. `Unsafe`, behind our own bounds check, halved the cold cost and left the warm cost as it was.
The whole engine now reads words that way.

## Choices inside the reader

**Every value decodes to one long:** the number itself, or where its bytes lie in the page. We had planned one reader for numbers
and another for bytes. With one representation, the code for dictionaries, nulls, skipping and conversions exists once. It also
bounds a batch exactly: 4,096 rows are measured before a byte is copied, and are handed out in several batches if they are large.
We did not bound batches by the dictionary's longest value, because one value of 1 MB would shrink every batch to one row.

**Tasks have equal rows, and may start inside a row group.** Earlier pages are skipped by their headers. This causes the loss in
the first table's last row: DuckDB writes pages of up to 100 MB, and every task inside such a page decompresses all of it. We
accept that for an even load, and limit it. Such a table gets one task a core instead of two, and a task keeps only its own part
of a giant page. We did not track down the loss on very large values. They too lie in giant pages, whose buffers we allocate each
time so as not to hold 100 MB a column.

**Giant pages of long values are streamed.** That loss was the allocation. On `long-text` 0.25, with pages of 80 MB, the reader allocated 2.7 GB
to read 1.2 GB, and the collector took 2.9 of 27 CPU seconds in a profile. `StreamingDecoder` decompresses such a page a megabyte at a time, and the
collector then took 0.7 of 24. Reusing the giant buffers would have been simpler, but gains nothing where a task has one page. Snappy cannot be streamed,
and a page with a checksum must be checked first, so those are still read whole.

**The reader is chosen for each column.** At first, a single column that was nested, missing, differently typed or in the old
calendar left the whole side to Spark's scan. One worker of many could then scan all of a table, and break the load bound. Now
Spark reads only such columns, for the same row ranges as our reader, and each row's number in its file is checked to keep the two
in step. Spark's reader decodes and drops the rows of a row group that lie before the range. Like the part of a page that we skip,
those are not counted as load. Assembling nested values ourselves would avoid that only where a file has a page index, and
DuckDB's files have none.

**Tasks parse the footer again,** instead of receiving the positions of their column chunks. For 300,000 row groups of 100
columns, those would take about a gigabyte on the driver. The driver keeps one number for each row group. It reads all footers
itself ([why](scale.md)).

## What the tests found

- One test flips each byte of a file in turn, and expects the right rows or `CORRUPT_INPUT`. Writing it showed that a footer has
  no checksum, so a damaged row count could drop rows unnoticed. The count is now checked against each column's. Page checksums
  are verified when the file has them. DuckDB writes none, and a damaged value in such a file can go unnoticed in any reader.
- Spark 4.3's vectorised reader failed on two of the test files: a narrow decimal stored as binary, and wide decimals in
  uncompressed version 2 pages with no dictionary. For those, the tests compare with Spark's row reader, which agrees with ours.
