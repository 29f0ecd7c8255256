# A check of thinned chunks, shared dictionaries and many folders

An independent check ran the command line at `53170784`, at `a0f5d6f1`, and with the two mends below. It found no wrong row, no false bound or count, and no dictionary entry that its chunk does not use.

| what was tried | cases | compared with |
| --- | --- | --- |
| Random files of pyarrow, Polars, DuckDB and Spark: five codecs, both page versions, pages from 64 bytes, overflowing dictionaries, nesting, NaN, decimals, unsigned numbers, INT96, nanoseconds and missing columns. Six join types, filters and windows. | 522 joins, 90 of them with default settings on up to 1.3 million rows | DuckDB's join, by the count and a sum of row hashes. pyarrow and Polars read each file, and a separate parser checked footers, dictionaries and a sample of each page index. |
| Giant pages and dictionaries, wide rows and 600 columns, in a heap of 600 MB | 21 joins: 17 committed, 2 ran out of memory, and the time limit ended 2 | the same |
| One damaged byte in a page | 300 files | `copyChunks=never`: the same 178 failed, and the others gave the same rows. |
| Results of 800 to 2,500 folders, in a heap of 700 MB | 4 | DuckDB |
| Three workers as processes, with executors killed or paused for 14 s | 6 joins, 7 faults | DuckDB |
| The result's bytes, for four shapes from three writers | 24 joins | 0.4.0 |

The new paths did run: in 71 of 78 random joins that were repeated with `copyChunks=never`, the result then had other encodings or codecs.

## What it found

1. **Numbers that count in cycles** kept their ids, and a result took 24.6 MB for 0.4.0's 3.0. Since `4265da4f` it takes 0.6. No other result was larger than 0.4.0's by more than 1%.
2. **Each task that thinned a part of one row group held its whole dictionary,** uncharged. With 42 MB and eight tasks, a left join exhausted a heap of 900 MB. 0.4.0 failed in 600 MB too, but decoding now fits in that. Such a row group is now decoded.
   The first mend did nothing, since it trusted `ColumnChunkSizes.dictionaryBytes`. That takes the dictionary's share of the stored bytes, and gave 13 MB, because text shrinks far more than ids.

## What is left

- The readers still use that estimate, so they neither share such a dictionary nor ask for enough before they meet it.
- Inner joins that keep 70% of 1,000 even keys gave 0.4.0's bytes, so they seem not to be thinned. The planner may take frequent keys that the table's sample lacks for absent. That was not traced.
- Object stores and as-of joins were not tried. The machine was too busy to compare CPU time for each join. A batch of the 24 took 73 CPU seconds, and 71 on 0.4.0.
