# Decoding only kept rows, and reading the input once

**Decision.** The reader decodes a few lead columns first, asks a `RowSelector` which rows are kept, and decodes the other columns only for those.
Page buffers come from a pool. Scan tasks end at row groups where a cut would cost more than it evens out, and sizes are measured in the profile's stage.

## The problem

[The profiles of the logs](profiles-of-logs.md) showed that `conversions` decodes 75 columns to keep under one row in a thousand, that the reader allocates up to
four times its input, and that measuring can cost more than reading. A counter in `InputParquetFile.read` showed that a join read 1.55 to 3.35 times its input.

All times below are CPU seconds on a machine with a load of 20 to 40, where equal runs differed by up to a third. Bytes are exact.

## The selective read

One thread reads one table at scale 1, with two lead columns and rows that are kept at random. Each cell has the second and third pass of a JVM.

| rows kept | 0.1% | 30% | 95% | all, without a selector |
| --- | --- | --- | --- | --- |
| `conversions`, right: 6 M x 75 | 1.9, 1.8 | 1.9, 2.4 | 3.7, 3.1 | 2.5, 2.5 |
| `enrichment`, right: 4 M x 32 | | 2.6, 2.7 | | 3.4, 2.4 |

**Wrong guess.** We expected a tenth of the time at 0.1%. But DuckDB writes one page for each column chunk, and every chunk has a kept row. So all must be fetched and
decompressed, which is 68% of what is left. Pages are skipped only where they are small or the kept rows lie together. Most of a selector's gain comes after the reader.
The last column also lacks the copy of the kept rows, which the others do not need.

- A null makes a row's position differ from its value's. Levels are read as a bitmap, so that one count of bits gives a kept row's value.
- Packed indexes, plain numbers and byte streams are read by position. Plain text and deltas must be walked, and are not copied.
- A chunk's dictionary is translated to the job's only once about as many values are read as it has entries.
- A selector may name ranges, and row groups outside them are skipped. Only signed integers count, for [the reasons of N2](bug-n02-statistics-that-do-not-cover-a-row.md).
  Nothing is skipped under a side's filter, since the number of skipped rows would be unknown, or beside a column of Spark's reader.
- **A fault of the first version.** No checksum covers a page's count of rows. A damaged count used to show at the chunk's end, which a selective read may never reach, and so gave
  values of other rows. Whoever has read beyond a chunk's first page now also reads the remaining headers. That is one small read for each page, and was not timed on an object store.
- Skipping pages by the page index was not built. It would save only the lead columns of the row groups at a range's ends.

## Buffers and decoders

The same reader without a selector, with a task for each file. `4dc6c761` and the new code ran at the same time, twice. Times are the means of the first passes, and of the later ones.

| table | MB allocated in a pass: before, after | first pass | later passes |
| --- | --- | --- | --- |
| `conversions`, right | 963, 111 | 3.8, 3.4 | 3.2, 3.1 |
| `enrichment`, right | 1,037, 22 | 4.6, 3.7 | 3.6, 3.0 |
| `look-back`, left | 581, 39 | 5.6, 4.7 | 4.5, 4.2 |
| `labels`, left: LZ4 | 777, 17 | 3.4, 2.2 | 2.0, 1.8 |
| `labels`, right: deltas, byte streams | 115, 7 | 0.7, 0.4 | 0.8, 0.3 |
| `households`, right: gzip | 560, 74 | 2.7, 1.6 | 1.2, 1.5; in three more runs 1.4, 1.3 |
| `shoppers`, right | 396, 17 | 3.0, 2.2 | 2.5, 2.1 |
| `sparse`, left | 656, 51 | 4.0, 3.3 | 3.3, 3.4 |

What is still allocated is each task's windows, dictionary entries and footers. Decompression is now 30% to 65% of the reader, except under LZ4.

- **The pool refers to its arrays weakly,** and each thread has its own. Idle arrays are charged to no task, so they must not crowd out the join stage.
- **Codecs.** On the logs' pages, native LZ4 made 4.1 to 4.4 GB/s against 1.6 to 2.2 for Aircompressor's, so we changed. For Snappy the two were level, at 0.6 to 1.3 GB/s.
  Java's `GZIPInputStream` in place of Hadoop's codec saves allocation, and no time.
- **What failed.** Unpacking and looking up in one loop was first *slower* than in two. The command line's JVM never compiles a method twice, and inlines nothing in a loop that had
  not run when its method was compiled. Indexes of 15 bits took 3.3 to 7.5 ns each, against 1.2 to 1.7 under default options. Each loop now has its own method.
  Alone, the fused loop for narrow indexes takes 0.6 to 1.2 ns against 0.9 to 2.0. In a table of 75 columns we saw no clear gain, and guess that its dictionaries miss the cache.

## Reading once

Bytes read over the input's, for a join at scale 1 on 8 cores. Each cell has `4dc6c761` and the new code, without keys first.

| | measure and profile | dictionaries | scan | all, with footers |
| --- | --- | --- | --- | --- |
| `enrichment` | 0.50, 0.30 | 0.15, 0.02 | 1.68, 1.00 | 2.36, 1.35 |
| `labels` | 0.63, 0.33 | 0.04, 0.00 | 1.80, 1.05 | 2.51, 1.42 |
| `shoppers` | 0.28, 0.21 | 0.00, 0.00 | 1.36, 1.02 | 1.69, 1.27 |
| `households` | 0.36, 0.18 | 0.03, 0.01 | 1.07, 0.99 | 1.55, 1.23 |
| `sparse` | 0.49, 0.48 | 0.02, 0.00 | 1.05, 1.05 | 1.60, 1.58 |
| `look-back` | 0.24, 0.19 | 0.04, 0.00 | 1.36, 1.34 | 1.73, 1.58 |
| `decoy` | 1.48, 1.34 | 0.07, 0.01 | 1.76, 1.43 | 3.35, 2.81 |
| `conversions` | 0.14, 0.10 | 0.13, 0.01 | 1.14, 1.14 | 2.75, 2.59 |

**Wrong guess.** We blamed the samples. The largest part was the scan itself: a task that begins inside a row group reads the same pages as the task before it.
`CutCost` now simulates tasks of whole row groups, and takes them if they end no later and give no core over a quarter of its worker's share too much. Cutting at the nearest edge often
failed that test, because large tasks came last. Each task now rounds its share up, so they come first. `look-back` is still cut inside row groups, since whole ones would leave cores idle.

Whoever wanted only a dictionary page or a header fetched a megabyte into a new array. They now fetch 8 kB beyond what they need, and `PageSizes` took 0.2 seconds on `labels`.
Both sides are measured in the stage of the profile, so up to three stages have become one. Under a filter, for a lazy or computed join, and from 2,049 scan tasks on, one stage `measure` still comes first.

**The aim of 1.1 was missed,** for these reasons.

- A task with fewer than eight row groups samples the keys of all, and those are up to two thirds of a log's bytes. The profile took 1.1 seconds on `labels` and 1.9 on `sparse`, of 56 to 58.
  A thinner sample would miss bursts, each of which costs a round. From 32 row groups in a task on, the sample is an eighth of the keys.
- `decoy` has row groups and dictionaries so large that they are decoded to find the wide rows, which the bound in bytes needs.
- `conversions` is a broadcast join, whose second `probe` reads every row to learn the widths of those that match.
