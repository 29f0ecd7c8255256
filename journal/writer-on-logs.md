# Making the writer cheaper on wide logs

**Decision.** A wide table gets buffers of up to 8 MB and row groups of up to 32 MB. Evenly spaced numbers get their dictionary ids from an array. Trials skip
candidates that cannot win. The writer now takes 0.7 to 0.9 of its time on the logs, and their results are up to 4% smaller. **It is still far above its floor.**

## The problem

Encoding and compressing were the largest phase on [most logs](profiles-of-logs.md). A value of `look-back` cost about 35 ns, and one of `uniform` about 10.
Dictionaries made most of the difference. Their hash tables count towards a row group's 16 MB, so a row group of `look-back` ended after 49,000 rows and 8 MB of pages.
Each row group fills all dictionaries again and compresses their pages, and each buffer of a few thousand rows fetches them into the cache again.

## The method

We recorded the batches that one task of each log gave to its writer at scale 1, reduced to the rows that they list. `ordered` is `look-back` against 2,000 clicks, whose
padded rows come in file order. The machine was busy, and equal runs differed by half. So one process loads several builds of the writer, and gives each a thirtieth of the batches
in turn. The ratios of their warm CPU times then mostly repeat to 3%, and at worst to 7%. DuckDB, Arrow and Polars read equal rows from the old and the new files.

| | time | bytes | allocated MB: before, after |
| --- | --- | --- | --- |
| `ordered` | 0.70 | 0.98 | 239, 108 |
| `labels` | 0.71 | 0.97 | 202, 164 |
| `look-back` | 0.74 | 0.98 | 378, 222 |
| `shoppers` | 0.78 | 0.98 | 111, 137 |
| `click-spam` | 0.91 | 0.97 | 137, 160 |
| `households` | 0.93 | 0.96 | 95, 113 |
| `uniform` | 1.01 | 1.00 | 35, 36 |
| tiles of `uniform`'s and `households`' rows | 0.80 to 0.92 | 1.00 | |

These are whole cold jobs, one pair each, with both builds running at once on the same busy cores. The logs had scale 1 and keys first, and the others scales of 0.2 to 0.4. Only their counts of rows were compared.

| before, after | the writer's CPU seconds | the process's | the result's MB |
| --- | --- | --- | --- |
| `look-back` | 20.0, 13.3 | 71, 64 | 797, 766 |
| `labels` | 12.4, 8.4 | 51, 49 | 584, 570 |
| `click-spam` | 15.9, 13.5 | 58, 57 | 754, 745 |
| `bid-requests`, shredded | 22.9, 19.3 | 117, 112 | 512, 509 |
| `wide` | 3.5, 3.1 | 30, 31 | 92, 91 |
| `nightly` | 3.2, 2.9 | 33, 32 | 221, 221 |
| `day-window` | 2.8, 2.6 | 33, 34 | 143, 134 |
| `mid-products` | 2.1, 2.0 | 27, 26 | 52, 52 |

On `labels` and `click-spam` the process gains less than its writer. The kernel's time rose by 1 to 2 seconds on the flat logs, which we take to be the first touch of the larger buffers.

## What each change gained

Each is measured against the build of the row above it, though the fourth only across runs. We did not separate the changes within a row.

| change | `ordered` | `labels` |
| --- | --- | --- |
| Comparing the keys of a stride without a branch, and a number's low bits as its slot | 1% | 7% |
| Row groups of 32 MB | 7% | 8% |
| Buffers of 8 MB | 14% | 7% |
| Eight bytes of text as their own key; values without a job id looked up in strides; no branch on nulls; hashing priced by the byte | 0 to 11% | 5 to 19% |
| `NumberRange`, and fewer candidates for columns of few values | 8% | none |
| Ids packed straight from their table; a short common prefix with a Huffman code alone | 2% | none |
| Half the sample where no row repeats; no hashing of a job dictionary's entries | 8% | none |
| Skipping stretches that list a single row; levels a word at a time | 2% | 1% |

Part of the larger buffer's gain on `ordered` is that its trial no longer gives the URLs a dictionary. The prefix took one column of tokens from 208 to 142 ns a value.

The price is memory: a writer of 72 or more columns asks for 137 MB in place of 73. It gives that up in steps of an eighth if its task has less. The writers of a partitioned result keep the old
limits, because fewer of them would fit otherwise.

## What failed

- *A number's low bits as its slot, while the range is smaller than the table.* Such columns were mostly delta-encoded already. The dear dictionaries held money in
  micros, whose range is wide but whose values are evenly spaced. `NumberRange` divides by the step, and leaves outliers to the hash table.
- *Row groups of 64 MB* gained at most 2% more, and *buffers of 2 MB,* nearer to the cache's size, were 7 to 17% slower than those of 8.
- *Twice the budget of bytes* gained 3 to 9% in time, for 2 to 7% more bytes. *A higher price for a stored byte* changed next to nothing.
- *Larger buffers made `click-spam` 6 to 10% larger.* We first blamed the cheaper dictionaries, and then windows that lay within a hot key. In fact the sample's four windows had missed the rows that repeat, and
  the correction for unseen repeats takes those as free. Runs of a few rows are not free. A sample whose repeats differ from the buffer's is now taken again from 16 places.

## What is left

The profile is flat, apart from zstd's search, which has 10 to 24% and on `look-back` is mostly URLs. Copying into the buffers has 11 to 14%, look-ups 14 to 27%, and trials 7 to 15%.
A value is still copied as a long, looked up and packed in three passes, through a buffer that no longer fits the cache. Dictionaries are allocated anew for each row group, and buffers for each task.
A large gain needs fewer passes: copying column chunks, or carrying the ids of the input's dictionaries of numbers to the writer.
