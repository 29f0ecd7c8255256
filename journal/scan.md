# The scan: our own Parquet reader

## The problem

The operator works on columns of longs and bytes, and reads each table twice: the keys for the profile, then everything.
Its first version took Spark's vectorised reader and copied it row by row. That had two faults.

- **Cost.** Spark decodes a page into a column vector, and we then copy each value out again, strings through an object each.
- **Uneven tasks.** Spark splits by bytes, and never inside a row group. A table that is one giant row group is scanned by one
  worker, and scanned rows count in the load promise.

## What was measured

CPU nanoseconds a row for the whole process, 8 threads, scale 1, on a busy machine: single runs, so read the ratios.
*Cold* is a JVM's first job and *warm* its fourth. *Spark* is its vectorised reader plus the cheapest copy into our columns that we
could write, a typed loop for each column, which flatters it against the row-by-row copy that we really had.

| table | Spark, cold | Spark, warm | ours, cold, first version | ours, cold, now | ours, warm |
| --- | --- | --- | --- | --- | --- |
| `nightly` left, 6 columns | 456 | 289 | 326-389 | 185-218 | 105-155 |
| `nightly` left, the key alone | 253 | 108 | 241-339 | 106-122 | 55-73 |
| `composite` left: UUID strings, Snappy | 450 | 240 | 342 | | 144 |
| `wide` left, 40 columns | 2,595 | 990 | 2,388 | | 495 |
| `wide` right, values of up to 1 MB | 3,630 | 1,330 | 4,080 | | **1,840** |
| `time-sorted` right, one row group, 16 tasks | 377 | 188 | 1,755 | | **762** |

The whole of `nightly` 1 on 8 cores, before and after:

| | profile | route | CPU of the process |
| --- | --- | --- | --- |
| Spark's reader, row by row (2 runs) | 2.2-2.3 s | 3.8-5.3 s | 70-78 s |
| ours (4 runs) | 1.0-1.3 s | 2.1-2.8 s | 46-60 s |

To repeat the second table, add `--conf spark.sql.parquet.fieldId.read.enabled=true` to a join: our reader declines that setting.
Spark's reader alone is the state before the commit "Read flat Parquet columns straight into batches, in tasks of equal rows".

## The wrong guess: fewer classes would make it fast when cold

The first version was twice as fast as Spark when warm, and no faster when cold, which is how a command-line job runs.
It read words through a `VarHandle`. Compiled, that is one instruction. Before that it is a chain of calls, each with profiling counters
that all threads write to. `Unsafe` behind our own bounds check halved the cold cost and left the warm one as it was. `Words` now uses
it for the whole engine.

## Decisions

**Every value decodes to one long**: the number itself, or where its bytes lie in the page. The plan was a reader for numbers and
another for bytes. With one representation, dictionaries, nulls, skipping and conversions exist once. It also bounds batches exactly:
a window of 4,096 rows is measured before a byte is copied, and is handed out in pieces if it is fat. Bounding by the dictionary's longest
value was set aside on paper, because one value of 1 MB would shrink every batch to a row.

**Tasks have equal rows, and may start inside a row group.** Earlier pages are passed by their headers. This is the loss in the last row
of the table: DuckDB writes pages of up to 100 MB, and every task inside one decompresses all of it. We pay that for the load promise, and
limit it: such a table gets one task a core instead of two, and a task keeps only its own part of a giant page. The loss on fat values
was not tracked down; they too lie in giant pages, whose buffers we allocate anew each time so as not to hold 100 MB a column.

**Each column is ours or Spark's.** At first one nested, missing or differently typed column, or dates in the old calendar, left the
whole side to Spark's scan. That splits by bytes and never inside a row group, so one worker of many could scan all of a table, against the
load promise. Now Spark reads only such columns, for the same slices as our reader, and each row's number in its file is checked to keep the
two in step. It decodes and drops the rows of a row group that lie before the slice; like the part of a page that we pass, they are not counted
as load. Assembling nested values ourselves would avoid that only where a file has a page index, and DuckDB's have none.

**Tasks parse the footer again** instead of receiving their column chunks' positions, which for 300,000 row groups of 100 columns would
take the driver about a gigabyte. The driver keeps one number for each row group. It reads all footers itself ([why](scale.md)).

## What the tests found

- Flipping each byte of a file in turn must give the right rows or `CORRUPT_INPUT`. Writing that test showed that a footer has no checksum,
  so a damaged row count could drop rows unnoticed. The count is now checked against each column's. Page checksums are verified when the
  writer left them; DuckDB leaves none, and a damaged value in such a file can go unnoticed in any reader.
- Spark 4.3's vectorised reader failed on two of the test files: a narrow decimal stored as binary, and wide decimals in uncompressed
  version 2 pages with no dictionary. There the tests compare with Spark's row reader, which agrees with ours.
