# Writing a Cartesian product as ordinary Parquet, without expanding it

**Decision.** The writer takes a tile as its two chunks. It encodes each repeating run of values once and copies the bytes, so a
product costs about what its chunks cost. The files are ordinary Parquet, and their rows are bounded so that readers are not
skewed.

## The problem

The [`three-percent`](../workloads/README.md) workload at scale 1 has 108 billion result rows. At Spark's million rows a second on
a core, that is an hour on 32 cores. A prototype wrote each tile as a row group of dictionary ids, and was fast enough. But it
wrote 8.7 GB, and left most rows in one small file, which a single reader task then had to read.

## One mechanism for every shape of output

A side's rows are buffered once, with *spans* that say how they repeat. For a tile of *a* x *b* rows, a span is *(1 row, b times)*
on the outer side and *(b rows, a times)* on the inner side. For ordinary pairs it is *(n rows, once)*. Every encoding writes a
span's bytes once, ending on a byte boundary, and then copies them. So large tiles, small tiles, a hot key's single partner,
padding and nested columns all take the same code. Spark shreds nested values a row at a time, but only once each.

## Where the bytes go

One tile of 100,000 x 34,000 rows with the 12 columns of `uniform`, in row groups of 8,192 x 6,800:

| | bytes a row | for 108 billion rows |
| --- | --- | --- |
| The prototype: row groups of 8,192 x 4,096, cold rows included | 0.08 | 8.7 GB |
| Pages of up to 8 MiB of ids, each holding 600 repeats; the inner side's column chunks reused by all row groups of the same inner rows | 0.0185 | 2.0 GB |
| That, and de Bruijn ids for the inner side's numbers | **0.0085** | 0.92 GB |

The second row is commit `d6d2472`. In it, most bytes were not values but dictionary ids. Each page must list the inner rows once
before zstd can copy the list, and the bit-packed sequence 0, 1, 2, ... does not compress. Larger pages would be a burden on every
reader. But we may choose which id a value gets, and ids cut from a de Bruijn cycle bit-pack into 1 KiB repeated 13 times. With
them, the whole job wrote 0.97 GB for the product, in 550 files. With a 4 GiB heap on 32 cores, pages are half the size, and it
wrote 1.15 GB.

**The repeats are not compressed either.** Zstd still had to read every page of 8 MiB, to find a repeat that we knew of. Now it compresses the first lap only, and `ZstdFrames`
ends its frame with blocks that each say "copy what came a lap before". In single profiles of `nightly` 1.5 on a busy machine, large slices went from 1.07 to 0.35 CPU seconds, at the same size.

## What did not work

- *De Bruijn ids for strings.* They need duplicates in the dictionary. The format allows that, but pyarrow with `read_dictionary`
  then shifts the ids: a four-entry test file failed with an index out of bounds. So strings keep a dictionary without duplicates.
  One inner column of 20,000 publishers costs 0.0033 bytes a row, where a number costs 0.0009.
- *Trying the plain encoding whenever it fits a page.* With 8 MiB pages, tiles of 1,000 x 1,000 took 21 ns a row, nine tenths of
  it in zstd. Values that repeat over 32 times now get a dictionary without a trial, which takes 1.7 ns.
- *Halving an output batch until it fits the buffer.* With one partner of 1 MB, no half ever fitted. So each row was buffered and
  stored by itself, and a test of 200,000 rows filled the disk. A side that is one repeated row now always counts as fitting.
- *Row groups that point at the same bytes* (not built). The file would be tiny. But Spark assigns a row group to a task by its
  offset, and the file would not be ordinary Parquet.

## Tiles of other shapes

One core of a busy machine, in a warm JVM; the times vary by half from run to run. The benchmark that made this table is in
`d87c592`; `benchmarks/run Writer` has replaced it.

| tile | bytes a row | ns a row |
| --- | --- | --- |
| 2 x 500 | 6.7 | 200 |
| 10 x 1,000 | 1.4 | 45 |
| 900,000 x 20 | 0.67 | 20 |
| 100 x 100 | 0.43 | 13 |
| 1,000 x 1,000 | 0.047 | 1.7 |
| 37,000 x 11,400 | 0.0088 | 0.2 |
| 100,000 x 34,000 | 0.0085 | 0.12 |

## Not moving the skew to the reader

A row group has at most a quarter of its task's rows, between 2^20 and 2^26, and a file has at most 2^28 rows. We first cut each
task's output into four files and 16 row groups. But the plan already spreads a product over eight tasks a core. So that only made
1,556 files instead of 806, and 1.26 GB of product instead of 0.97. The largest row groups are a burden for a reader that decodes
one whole: on two threads, Polars took about 7 GB for four columns.

Spark still groups files into read tasks by bytes, so the products' files gather in a third of its tasks. This is Spark hashing
every column of the result of `nightly` at scale 0.25, split for 32 cores, in CPU seconds on a busy machine:

| the result of | all tasks | the longest task |
| --- | --- | --- |
| DuckDB, 893 MiB | 48-51 | 2.2 |
| evenjoin, 144 MiB in 505 files | 41-48 | 3.3-4.3 |
| the same, with a bucket of cold keys in each product's task: 273 files | 38-49 | 1.7-2.2 |

The last row is a change to the plan, not to the writer, and [it has a
price](placement.md#merging-cold-keys-into-the-tasks-of-products): such a task must stay on its preferred worker. When it was
allowed to move, the simulated load ratio (the busiest worker's load over the average) at full scale rose from 1.04-1.12 to
1.29-1.37.
