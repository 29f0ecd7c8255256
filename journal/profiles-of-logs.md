# Where the time goes on wide logs

**Decision.** No single method is worth tuning first: apart from nested columns, no phase has over a fifth of a job's CPU time. So the work on logs
must move fewer rows, decode fewer values and touch less memory. The order is at the end.

## The method

Each [log](../workloads/README.md#logs) was joined at scale 5 and seed 4801 by `4dc6c761`, once under `harness/profile cpu` and once under `harness/profile alloc`.
These are whole cold processes with a heap of 24 GB, on 32 cores of a virtual machine. The inputs were in memory, and the shuffle and the result on a disk.
The machine had a load of 50 to 70, so the wall times mean nothing, and a cell is good to perhaps a third. The answers of these runs were not checked.

## CPU seconds

| | `look-back` | `conversions` | `enrichment` | `bid-requests` | `shoppers` | `households` | `click-spam` | `labels` | `sparse` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| encode | 65 | 2 | 14 | 108 | 50 | 52 | 47 | 42 | 20 |
| collector | 36 | 4 | 30 | 70 | 10 | 18 | 15 | 33 | 6 |
| compiler | 33 | 29 | 24 | 40 | 28 | 29 | 31 | 24 | 27 |
| partition | 31 | 32 | 16 | 31 | 42 | 30 | 14 | 19 | 12 |
| compress | 29 | 1 | 7 | 11 | 23 | 23 | 20 | 8 | 3 |
| decode | 28 | 17 | 12 | 6 | 22 | 20 | 10 | 25 | 10 |
| start, driver, other | 23 | 21 | 15 | 17 | 16 | 17 | 25 | 16 | 14 |
| route, pack | 22 | 20 | 10 | 19 | 30 | 22 | 13 | 13 | 10 |
| join | 14 | 7 | 5 | 9 | 17 | 16 | 17 | 7 | 9 |
| decompress | 10 | 6 | 13 | 3 | 11 | 28 | 6 | 4 | 12 |
| shuffle write | 9 | 7 | 5 | 44 | 11 | 9 | 6 | 6 | 6 |
| sample, measure, probe | 8 | 1 | 8 | 1 | 0 | 7 | 4 | 21 | 16 |
| fetch | 7 | 6 | 5 | 11 | 12 | 10 | 5 | 6 | 4 |
| file read | 5 | 4 | 4 | 2 | 3 | 4 | 4 | 6 | 3 |
| file write | 4 | 1 | 1 | 12 | 4 | 17 | 3 | 3 | 3 |
| gather | 1 | 0 | 1 | 0 | 1 | 2 | 2 | 1 | 0 |
| Spark's reader | 0 | 0 | 0 | 170 | 0 | 0 | 0 | 0 | 0 |
| **all** | 325 | 157 | 170 | 553 | 282 | 305 | 222 | 233 | 156 |
| of which in the kernel | 58 | 23 | 46 | 103 | 32 | 56 | 37 | 55 | 26 |
| allocated, in GB | 73 | 42 | 50 | 180 | 77 | 61 | 43 | 54 | 27 |

Each input has 3.2 to 3.7 GB. "Encode" includes most of the copying of values into the writer's buffers, which is 13 of its 65 seconds on `look-back`.

## What the profiles show

- **The collector's time is mostly not collecting.** Of its 36 seconds on `look-back`, 26 are the kernel clearing pages that the heap touches for the first time. On `labels`
  it is 29 of 33. In an earlier run of `enrichment`, soon after the machine had started, page faults were 52 of the kernel's 84 seconds, and writes 18. The same job's
  kernel time was 46 seconds half an hour later. We guess that a virtual machine pays again for pages that its host has not yet given it. Our first guess, too many objects
  to trace, was wrong: scanning and copying take about 5 seconds. The cost follows the bytes that survive a young collection, which we take to be a bucket's frames and the readers' and writers' buffers.
- **A job allocates 8 to 50 times its input.** On `enrichment` the reader's page buffers take 13 GB (`PageReader.decompress`, `ColumnChunkInput.fetch`), the writer's growing
  lists 6 (`ByteList.extend`), and a new array for each fetched frame 6.
- **A frame costs by its columns, and wide rows make short frames.** A mapper's buffer has a fixed number of bytes for each partition, so more columns mean fewer rows in a frame. Each frame's format is
  parsed again in each pass of `RadixPartitioner`. `BitField.at` and `RowFormat.Fields.of` allocate 12 GB on `conversions` and 20 on `shoppers`. This is one reason why a value costs more in a wider row.
- **`conversions` moves every row to keep under one in a thousand.** Reading, decoding, routing, shuffling, partitioning and joining take 99 of its 157 seconds, and 50 more are the start and the compiler.
- **Measuring can cost more than reading.** On `labels`, `PageSizes.measure` takes 21 seconds, while the scan decompresses for 4. On `sparse`, the stages before routing take 16.
- **Nested columns take over half of `bid-requests`:** 170 seconds in Spark's reader and our copy of its rows, 108 in encoding, and 44 in writing a shuffle of 20 GB.
- **Starting and compiling cost 40 to 57 seconds of every job.** That is at least 1.3 to 1.8 seconds on 32 cores, whatever the join does.

## The order of work

The savings are upper bounds from the table, and were not measured.

| change | phases that it shrinks | helps most |
| --- | --- | --- |
| Learn from the keys which rows have a partner, and decode and move only those. | all from "file read" to "join", and the collector | `conversions`, `enrichment`; for padded rows, routing to partitioning only: `look-back`, `shoppers`, `sparse` |
| Read and write nested columns as leaves. | Spark's reader, encode, shuffle write | `bid-requests` |
| Reuse buffers, and parse a frame's format once. | collector, partition, fetch, the kernel | all |
| Measure pages only where the footers leave a doubt that matters. | sample, measure, probe | `labels`, `sparse`, `enrichment` |
| Copy the column chunks of rows that stay in order. | decode, encode, compress | `sparse`, and perhaps `look-back` |
