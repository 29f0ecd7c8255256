# Compressing the shuffle

**Decision.** `spark.evenjoin.shuffleCompression` offers LZ4 on a frame's text, and zstd on its text and its records. Its choice `auto` is LZ4 on a cluster, and nothing in local mode or where Spark compresses the blocks itself.

## The problem

Rows crossed the network at up to twice their size in the file. A file compresses a million values of one column together, and a frame has one to four hundred whole rows.

## The options

The cells are bytes a row, with every row shuffled, and in brackets the CPU nanoseconds to compress and decompress it. They come from every eighth frame of a quarter of each log, in one run on a busy machine.
The last column adds up separate measurements of the text and of the records.

| | in the file | plain | LZ4 on text | zstd -1 on text | zstd 1 on text | zstd 1 on the whole frame | zstd 1 on each |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `enrichment` | 144 | 185 | 137 (460) | 125 (880) | 115 (1170) | 120 (1260) | 111 (1810) |
| `look-back` | 142 | 267 | 214 (500) | 201 (910) | 181 (1350) | 172 (1630) | 160 (2210) |
| `uuids` | 67 | 90 | 65 (66) | 63 (110) | 61 (200) | 60 (320) | 59 (420) |
| `labels` | 68 | 68 | 68 (22) | 68 (32) | 68 (80) | 59 (260) | 59 (320) |
| `households` | 35 | 46 | 46 (3) | 46 (1) | 46 (3) | 39 (380) | 39 (350) |
| `shoppers` | 28 | 40 | 40 (0) | 40 (0) | 40 (0) | 35 (210) | 35 (200) |

A byte that LZ4 saves costs 3 to 10 ns, and each further byte that zstd saves 30 to 60. By calculation, sending an encrypted byte costs about 3.5 ns of CPU, and 8 ns of waiting where a core has 1 Gbit/s.
So LZ4 should pay on most clusters, and zstd only where a core has less than about 0.25 Gbit/s. Neither was timed on separate machines. In local mode LZ4 cost `enrichment` 2 of 52 CPU seconds, and saves only copies in memory.

In whole jobs at scale 1, `enrichment` shuffled 691 MB with LZ4 for an input of 755, and `labels` 577 MB with zstd for 666. Both results were verified.

## What is missed

**With every row shuffled, LZ4 leaves three logs above the goal of 1.2 times the input:** `look-back` at 1.5, `shoppers` at 1.45 and `households` at 1.3. With zstd only `shoppers` is, at 1.27.
The last two have hardly any text. Their numbers are skewed, a field has the width of its greatest value, and the file of `shoppers` has runs that hashing breaks up. Codes of varying length would help, but by our estimate would double the cost of packing.

**A value that only its file's dictionary has still travels as itself.** Every executor would need every mapper's dictionary, which pays only if a value occurs more often in a row group than there are executors.
On `enrichment`, most such values were missing only because each column had an equal part of the 4 MB for dictionaries. [That is changed](wide-rows.md#the-smaller-changes).

## Reruns and damage

A frame's checksum is that of its plain bytes, so a rerun compares equal whatever library compressed it. Whether a section is compressed depends on its own bytes alone. Lengths are checked before they are used,
and a decompressor's failure counts as a damaged block, so Spark runs that mapper again.
