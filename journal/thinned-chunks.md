# Keeping dictionary ids from the reader to the writer

**Decision.** A mapper that writes rows itself hands the writer a slice of its file and the rows to keep. The writer *thins* each column chunk: it picks levels and ids, and keeps the dictionary's entries in use.
Copied chunks are checked by their ids. A warm join of the wide logs takes 0.79 to 0.92 of the CPU of 0.4.0. **The goals of 0.51 to 0.64 were missed.** zstd and the stages around the scan are in the way.

## The problem

A warm join took five to six times the least CPU. Profiles gave the largest share to decoding values only to encode them again. A copied chunk's check looked up every value, which was over half of the time of copying.

## The design

    a slice --> the tested columns --> rows to write --> ChunkWalker --> ChunkThinner, one column at a time
                                   +-> rows to route --> the usual selective reader, from the same HeldPages

- **A slice** is a row group, or several of up to 16 MB. A task holds its decompressed pages, within a quarter of its memory, so three passes decompress each page once. What is held never changes a batch, since a rerun must route the same bytes.
- **Ids** are picked from the packed bits and numbered anew by first use. So the dictionary is pruned in the same pass, and its entries give the bounds. A run stays a run, and costs nothing for each row.
- **Other pages** go through the usual `ChunkEncoder`, but alone, so that the buffer stays in the cache.
- **Every byte is written anew,** so the input may have any writer, codec or version of pages, and a column's type may change.
- **A filter** only gives the slice fewer rows. The interface is `StoredPairs`: which stored rows occur, and each one's partner. A join by address can fill that in as a streamed join does.
- A row with several partners leaves a thinned chunk altogether, so it is stored once. Beside a copied chunk it is stored twice, as before.

## The result

`a1e77df0` and `4a160751` took turns three times on an otherwise idle machine with 32 AMD EPYC cores. The four logs had scale 2 and seed 4107, and ran side by side on eight cores each, with heaps of 16 GB.
A figure is the mean CPU seconds of the third and fourth join of one batch. `shoppers` was told to shuffle. The later commit also has other changes, which the next table leaves out.

| | 0.4.0 | now | ratio of medians | goal | seconds a GB: now; the floor | the result's size |
| --- | --- | --- | --- | --- | --- | --- |
| `look-back` | 54.6, 50.9, 45.4 | 42.1, 40.5, 39.6 | **0.80** | 0.51 | 29; 6.1 | 0.97 |
| `enrichment` | 31.1, 27.4, 23.1 | 25.9, 25.2, 23.1 | **0.92** | 0.63 | 17; 3.9 | 1.05 |
| `labels` | 37.7, 34.8, 29.6 | 28.2, 27.5, 24.6 | **0.79** | 0.64 | 21; 5.0 | 1.00 |
| `shoppers` | 59.3, 55.3, 48.8 | 47.9, 46.2, 44.7 | **0.84** | 0.62 | 36; 8.5 | 0.95 |

The machine grew quieter from turn to turn. In the last pair the ratios were 0.87, 1.00, 0.83 and 0.92, so `enrichment` may have gained nothing. A cold join gained less: 0.94 to 0.97 in the second pair, and `enrichment` 1.05.
The floor charges the measured rates of reading, decompressing, unpacking and writing, and copies the large side. It was counted on an Intel machine.

## What each part gains

These are profiles of scale 1 on eight busy cores, with both builds running at once. Each counts only the frames that the part replaces.

| part | input | CPU seconds: before, after | of a job of |
| --- | --- | --- | --- |
| The check by ids, without zstd's compressing | `labels` | 4.5, 2.2 | 16 |
| and ruling texts out as bounds by their first word | `labels` | 2.2, 1.8 | 16 |
| Held pages and that check, where chunks are copied | `sparse` 0.7 | 4.9, 1.7 | 14 |
| Thinning, with a pass each to unpack, renumber and pack | `shoppers` | the whole job: 34.6, 32.6 | |
| Thinning, with ids picked from the packed bits | `shoppers` | the scan: 16.8, 12.7 | 29 |
| the same | `look-back` | the scan: 19.0, 14.8 | 33 |

The first two rows are from runs in turn. We had not tuned to these inputs, and ran each once:

| the whole job's CPU seconds | 0.4.0 | now | the result's MB |
| --- | --- | --- | --- |
| `look-back` as pyarrow writes it: Snappy, row groups of 500,000 | 28.8 | 25.5 | 769, 745 |
| `sparse` 0.7 | 14.0 | 11.1 | 480, 481 |
| `decoy`, nested | 22.8 | 22.4 | 491, 490 |
| `households` 0.7 | 30.2 | 30.2 | 581, 573 |
| `bid-requests` 0.7, nested | 13.3 | 12.7 | 446, 446 |

`click-spam` usually routes all its rows, and is then unchanged. `verify` passed on `shoppers`, `enrichment` and pyarrow's `look-back`.

## What stands in the way

These are the CPU seconds of the new build at scale 1, on the busy cores. The floors are half those of scale 2.

| | `look-back` | its floor | `labels` | its floor |
| --- | --- | --- | --- | --- |
| decompress | 4.8 | 2.1 | 0.5 | 0.3 |
| compress | 4.9 | 1.5 | 3.6 | 2.5 |
| decode, pick and check | 3.5 | 0.1 | 1.7 | 0.1 |
| gather, encode and bounds | 6.8 | 0.2 | 2.5 | 0.1 |
| keys first, route, shuffle and join | 3.1 | 0.1 | 2.1 | 0.2 |
| read and write | 1.1 | 0.4 | 0.8 | 0.3 |
| collector, compiler, sample and driver | 4.9 | 0 | 3.3 | 0 |
| **all** | **29.1** | **4.3** | **14.4** | **3.3** |

- zstd is 6.1 of the 10.0 seconds of thinning `look-back`, and picking the ids 0.8. A thinned page must be compressed again, so only copying it avoids that, which needs each row to stay beside its first partner.
- Writing `look-back`'s pairs takes 6.3 seconds. Looking values up is 1.1 of them, and frequent text already crosses the shuffle as ids. So we did not carry the ids of numbers through it: it could save about 3%, and 4% of `shoppers`.
- `enrichment` is mostly plain text, which has no ids. Its time is in Snappy, zstd and the partners.
- `labels` turns LZ4 into zstd. Of its 3.5 seconds, a Huffman code alone on its text would save 1.5 for 11% more bytes, and storing keys and ids as they are 0.8 for 7%. We kept the bytes.

## What failed, and wrong guesses

- *We took any path without look-ups to be faster.* The first, `6ff055f7`, reused the reader's and the writer's loops, and took 12 ns a value. The usual path is tuned, and each further pass costs 1 to 2 ns.
- *We expected thinning to beat compressing LZ4's pages anew.* On `labels` it took 6.5 seconds for 5.3, with 1% fewer bytes.
- *We took our own Huffman encoder to be faster than zstd's.* On packed ids it takes 5 ns a byte, and zstd at level 1 takes 2. It is fast only for text.
- *We meant to keep any dictionary.* Arrow gives even unique numbers one, and one that has overflowed would leave the rest of its chunk without any. Such chunks are now encoded as values.
- *We took few distinct values for a good dictionary.* An independent test found numbers that count in cycles, such as the second of the day, to be 400 times as large as their differences. Integers whose first entries mostly rise or fall are now encoded as values too. That came after the timed commit.
- *A column that was tried alone gave URLs a dictionary* with most of their values. The estimate of its size is far too low under Zipf's law, so a plain input now needs an estimate of two rows for each entry.
- *We gathered 4,096 partners again after each failure to fit them in a buffer.* That made `bid-requests` 4 to 8% slower than before, until the window was remembered.

## Damage

`CopiedDamageTest` flips a bit of each byte, for copied and for thinned chunks. One flip that decoding refuses now passes: an id beyond the dictionary, in a row that is left out. The result is then that of the intact file, as after a selective read.
