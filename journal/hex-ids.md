# Hexadecimal ids take half their bytes in the shuffle

**Decision.** A mapper finds the columns whose values are hexadecimal ids of one shape, such as UUIDs, hashes and device ids, and moves their digits
into columns of numbers before it serialises them. A value of another shape travels as itself. The text is given back just before the rows are joined, so
neither the hash table nor the writer knows of it.

## The problem

On separate machines [the network and HDFS cost more than our tasks](packed-tasks.md#where-the-time-went), so bytes matter most there. After
[bit-packing](row-format.md) and [dictionaries](dictionaries.md), the key was 16 of a row's 30 bytes. We had set this idea aside as suiting
"these ids and no others". But ids are the one kind of text that no dictionary helps, they are what tables are joined on, and most are hexadecimal.

## Options

| | |
| --- | --- |
| Zstd on the shuffle | [Tried before](packed-tasks.md#what-we-tried): a quarter fewer bytes, and no faster. Its Huffman coder takes about 1 ns a byte to pack, and again to unpack. |
| A code for any small alphabet | It takes a table look-up for each byte, and a UUID has 17 symbols. Not built. |
| A type of column for the whole job, as a dictionary has | The hash table and the writer would gain too. But each would need the escape, and equal keys must hash alike whether they escape or not. Not built. |
| A shape that all values in a mapper's buffer must have | One null, or one `unknown-device`, would undo it, and real keys have those. Not built. |
| **A shape from a sample of each buffer, with an escape for each value** | Chosen. Eight characters are checked and converted at once, in one word. |

The check is that the number gives the same text back. So no reasoning about which bytes are digits can lose a value.

## What it gives

| bytes of the shuffle for an input row | before | after |
| --- | --- | --- |
| `uniform` 3 | 29.6 | **21.7** |
| `uuids` 0.7 | 131 | **92** |

On one machine the CPU time did not change by more than the noise: packing once and unpacking twice take about 11 ns a row, and Spark's shuffle and
the collector save as much. A UUID takes 18 bytes and not 16, since its dashes keep their four bits.

A double that is a short decimal, as a price is, is [now packed too](row-cost.md), which took another 6% off `uniform`.
