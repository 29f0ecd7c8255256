# Copying the large side's column chunks

**Decision.** Where a streamed join emits every row of a row group, the writer copies that group's column chunks, and writes each row's first partner or its padding beside them.
Against the streamed join alone, the tasks took about half the CPU time on `long-text` and `bid-requests`, and a fifth less on `labels`. **`sparse` and `look-back` gained no more than the noise.**

## The problem

Decoding, encoding and compressing the large side was [most of the CPU time](writer-on-logs.md) of an outer join, though its rows leave as they came.

## The design

`StoredJoin` gives the ordinary `StreamJoin` only the columns that it tests, and notes its output as numbers. So null keys, conditions, as-of joins and full joins need no code of their own.
A row's first pair stays in place. Its further pairs go to other row groups, for which just those rows are decoded. A row that is dropped or routed costs its row group the copy.
A task goes back to the usual way as soon as its first rows show
that a row is absent, or that over a quarter have further pairs.

Each field is copied or not by itself. It is decoded if its physical type, its kind of timestamp or its nested levels are not the result's, or if it has an encoding that some reader lacks or misreads.
Only pages' bodies come from the input. Headers, checksums, metadata and the schema are made anew.

| the input | the result |
| --- | --- |
| zstd or gzip; Snappy, unless bytes are dear | the same bytes, unless the write names another codec |
| any other codec, or a flat column that allows no nulls | compressed anew, with levels added, and still not decoded |
| pages of version 2, or a writer that `KnownWriter` does not list | decoded |
| other writers' bounds of floats and wide decimals | dropped, since they may hide a NaN or ignore a sign |
| statistics of nested leaves, unless they are parquet-java's or evenjoin's | dropped |
| a chunk that would lack statistics, in a write to Iceberg or Delta | decoded |

## What it gains by itself

These are single cold runs at scale 1 (`long-text`: 0.5), on eight cores that another build shared. Both columns have the streamed join, and the last three rows force it. Differences under a fifth may be noise.
The first four results had the count and the hash of DuckDB's, and pyarrow and Polars read equal rows from one file of each. `long-text` was only counted.

| | the tasks' CPU seconds: decoded, copied | the result's MB |
| --- | --- | --- |
| `sparse` | 17.6, 17.1 | 660, 690 |
| `look-back` | 39.2, 36.4 | 929, 1024 |
| `bid-requests` | 30.6, 17.6 | 475, 584, with the input's Snappy |
| `labels` | 20.3, 16.4 | 559, 532, with LZ4 turned into zstd |
| `long-text` | 23.1, 11.1 | 1010, 877 |

## What failed, and wrong guesses

- *We expected `sparse` to gain most.* Its writer was cheap already. DuckDB makes one page of a chunk, so 24 further pairs in a row group have all of it decompressed, and the key twice. That is 3 of the
  join stage's 10 seconds. Noting each row in a bit set took another 0.7; that is now done by ranges, and was not measured again.
- *We took the left side for most of `look-back`.* Its 3.1 million further pairs take 17 of the stage's 26 seconds and 320 MB, since each stores its wide partner again. A shuffle stores a partner once, in a result of 766 MB.
  Those runs had a plan that routed no key with up to a batch of partners, and that counted copying as a gain. We did not keep it: the result grew by a tenth for no clear gain in time. So hot keys are routed as usual, and `look-back` is not expected to be copied.
  Keeping a row's first pair in place and routing only its further pairs might get both gains. It was not built.
- *The footers' estimates kept `bid-requests` from being streamed.* Its right side of 0.7 GB was taken for 71 GB, because ids that compress passed for dictionary entries. See `ColumnChunkSizes`.

## Damage

Every copied chunk passes through the usual decoder, which drops the values and hands the writer the pages that it has fetched (`StoredPages`). Only the columns that the join has just decoded in full are exempt.

At first a page with a checksum was only checked against that, and one without was decompressed on trial. Damage that still decompressed was then committed as a result that could not be read, where decoding would have failed the job.
`CopiedDamageTest` flips one bit of each byte of a small file, which has a number, text, a list and a struct. These are its counts before the fix:

| the file | flips that decoding refused | flips that copying passed on, or that gave other rows |
| --- | --- | --- |
| uncompressed, with dictionaries | 255 | 105 |
| Snappy, plain | 353 | 75 |
| zstd, with dictionaries | 409 | 80 |
| zstd, the first 200 bytes of a file with a giant page | 134 | 16 |
| Snappy, with dictionaries **and checksums** | 509 | 15 |

Now there are none, also with all eight bits of each byte (`-Dbits=8`).

*We had meant to trust checksums.* But they cover only a page's body, and not the sizes, counts and encodings in its header or the footer. Comparing those with each other would miss a dictionary's count, which nothing repeats.

These are the tasks' CPU seconds before and after, from one pair of cold profiles on busy cores. Equal runs differ by more than these pairs do.

| `bid-requests` | `sparse` | `long-text` 0.4 |
| --- | --- | --- |
| 20.1, 20.2 | 18.3, 19.4 | 10.6, 10.7 |

Those inputs have no checksums, and were decompressed already. `sparse` now decompresses a chunk once more if it has a row with further pairs.
An input with checksums, as Spark writes them, now pays for decompressing too. With checksums on its left side, `bid-requests` went from 19.0 and 19.1 seconds to 19.7 and 20.7, and its copying alone from 0.2 to 1.4.
Long text with checksums loses more. We did not time it, but decompressing and decoding are 5.9 of the 10.7 seconds of `long-text`.

Damage that no reader can notice still passes, as it does through decoding. A copied chunk also keeps its input's bounds and count of nulls, so damage to those stays.

## What is not copied

This was so in 0.4. [Thinning](thinned-chunks.md) has since taken over filtered sides and row groups with absent rows.

Partitioned, packed and shared results, `maxRecordsPerFile`, a filtered side, a side that has a column which only Spark reads, and any column that is computed above the join but the merged key of a full join.
With several workers every key with two partners is routed, so only tables with unique keys let much be copied.
