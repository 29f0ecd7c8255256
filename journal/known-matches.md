# The writer makes zstd's matches itself

**Decision.** The writer knows which rows repeat, so it neither encodes them again nor lets zstd search for them. It writes a page as its literals and a list of matches,
and makes the zstd frame of those itself. The library still searches wherever a trial shows that this finds more.

## The problem

[The order of the pairs](encodings.md#the-order-of-the-pairs) makes stretches of rows repeat. We encoded each stretch every time, and then zstd read all the bytes to find
what we had known. On `uniform`, zstd was a third of the writer's time, nearly all of it the search. A matched row of the left side is a repeat 37 times in a hundred, and one of the right side 71 times.

## Options

We recorded the output batches of one task of each workload, and replayed them into a writer without a disk. Each time is the sum of the best of 25 for each batch, in nanoseconds for a row of the result.
The machine was busy, and the same build varied by 4%.

| | `uniform` | `small-groups` | `uuids` |
| --- | --- | --- | --- |
| before | 85 to 90 | 101 to 105 | 354 to 362 |
| Encode every row, propose matches from the rows, and confirm each by comparing its bytes | 76 | 84 to 88 | 333 to 355 |
| **Encode only the literals** | **66** | **72** | **317** |
| bytes of the result, against before | 1.02 | 1.03 | 1.01 |

The second way cannot write a wrong byte whatever it is told, which is why we built it first. But a match covers only 50 to 100 rows, and to compare it, cut it out and copy
the literals around it took about 90 ns, which was most of what the search had cost. It was never committed.

The library's own faster levels were no way out. At level -8, zstd took 0.6 of the time of level -1, and numbers were 10 to 30% larger. Those levels also have no Huffman
code, so hexadecimal ids double, and the Java binding cannot turn it back on.

- **Numbers and dictionary ids** take their matches from the order of the rows (`Repeats`), which is examined once for all columns of a side. `WholeByteEncoder` cuts a match at each header of a block.
  So its blocks of differences have 2,048 values, as DuckDB's do, and not 512.
- **Text** is looked up by its hash instead (`BinaryEncoder`). By rows alone, a key took 1.29 bytes where the search had left 1.00, because distinct rows share it.
- **The Huffman code** is ours too, since the library cannot compress literals without searching them. It counts a sample, and looks up two bytes at once. On `uuids`, a byte at a time took twice as long.
- **Sequences** use the format's predefined distributions. A page has only a few hundred.

`uuids` gains least. A quarter of its time is still the library's search, in URLs and in dictionary pages, where it finds much that we do not know. Short replays of `nested` and `wide`,
in which the trials are a fifth to a third of the time, were 5% slower than before.

## Long values

Text of several KB has no rows that repeat, and zstd was nine tenths of the writer's time. We measured three ways out on `long-text`.

| | size | writer, µs a row | time to read: DuckDB, Arrow, Polars |
| --- | --- | --- | --- |
| before: every page searched at level 1 | 1 | 20.3 | 1 |
| Copy the input's column chunks as they are | 0.92 | next to none | **1.61, 1.09, 1.52** |
| No search, only a Huffman code | **1.125** | 5.6, for the library alone | |
| **Search only some pages** | 1.06 | 12.3 | 0.86, 0.90, 0.90 |

**Copying** would suit a broadcast join that emits each row of the large side once. But DuckDB, which wrote this input, makes pages of 78 MB, and a reader takes half as long again for those. A page of zstd
cannot be cut without being compressed again. Input with small pages is mostly Spark's, whose Snappy would be too large. So the row above is the time to read the input itself, and we did not build it.

`SearchBudget` lets the column be 6.5% larger than the usual search would leave it, and searches only as many pages as that needs. It measures real pages, because a sample, with its smaller hash table, compresses 5% worse than its page,
which would hide half of the difference. A hash table of 2^16 entries saves another 6% of a searched page, for a fifth more time, and so pays for more unsearched ones. With the lengths in front of the values, and not between them,
a page has no rare bytes, and a sample gives its Huffman code. These two took the writer from 15.3 to 12.3 µs.

**Real prose gains less.** The workload's words have ten letters, so a Huffman code alone leaves 0.44 of the bytes, where the search leaves 0.39. For this project's own documents those figures are 0.59 and 0.41. Then only one page
in seven would go unsearched. Text that a search shrinks many times, such as logs, gains nothing.

**It is not enough.** `long-text` went from a loss to [a draw](runs/benchmarks-0.2.md#after-the-writer-made-its-own-matches). This is a profile of it with the small side that it has at scale 6, in parts of the time of the tasks, the
file writers and the collector:

| zstd, reading | searched pages | our Huffman code | the slices: filling, grouping the small side again, collecting | the three other copies of a value | writing files | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 32% | 26% | 11% | 11% | 4% | 4% | 12% |

So a long value is still copied four times before it is compressed: into a batch, a slice, the writer's buffer and the page. We would try these next:

- Join each scanned batch while it is in the cache, with those rows of the small side that have its keys' hashes. That needs no slices.
- End the splits of wide rows at row groups. A split that begins inside a giant page decompresses it from its start, which adds about a tenth to the reading.
- Measure the disk. The result is 12 GB, which we force and the peer does not, and our cores were idle for a third of the job.

## The time to read

These are CPU times to read every column, as parts of those for the result of 0.1. Each is the best of three or four on a busy machine, and DuckDB found the same values in both results.

| workload, scale | size | Spark | DuckDB | Arrow | Polars |
| --- | --- | --- | --- | --- | --- |
| `uniform` 0.3 | 0.91 | 0.77 | 0.53 | 0.63 | 0.69 |
| `nightly` 0.1 | 0.90 | 0.99 | 0.92 | 0.98 | 0.97 |
| `uuids` 0.25 | 0.89 | 0.83 | 0.64 | 0.81 | 0.87 |
| `small-groups` 0.25 | 0.93 | 0.83 | 0.56 | 0.67 | 0.74 |
| `long-text` 0.25, and again with another seed | 1.07 | 0.62 | 0.85, 0.87 | **1.43**, 0.92 | 0.86, 0.84 |
| `zipf` 0.2 | 1.06 | 0.90 | 0.74 | 0.84 | 0.80 |
| `zipf-both` 0.1 | 0.84 | 0.93 | 0.82 | 0.87 | 0.87 |
| `mid-products` 0.2 | 1.08 | 0.99 | 0.99 | 0.96 | 1.07 |
| `day-window` 0.2 | 0.98 | 0.88 | 0.94 | 0.95 | **1.11** |
| `nested` 0.15 | 0.92 | 0.98 | 0.92 | 0.98 | 1.06 |
| `wide` 0.1 | 0.94 | 0.83 | 0.83 | 0.78 | 0.92 |

The limit is 1.1. We do not know why Arrow's first figure for long text is so high. This times Spark and DuckDB too, as whole processes:

    harness/run bench uniform:15 --engines evenjoin,baseline --baseline CHECKOUT --read-back

## Wrong guesses

- *What the library reads, every reader reads.* Aircompressor 2.0, the zstd reader in Java that Trino has used, silently gave wrong bytes for 6 of 300 random frames that the library read correctly. They had Huffman codes of under seven symbols, whose
  weights we had compressed. The format allows that, but the library never writes it. Such weights are now listed as the library lists them, and `ZstdFramesTest` gives every frame to both readers.
- *Following a repeat spares `PairWriter` its table look-ups,* and *a branch finds a minimum faster than a conditional move.* On `uniform`, each loop's share of the time rose by half or more.
