# The tile writer: a product at the cost of its chunks

**The problem.** `three-percent` at scale 1 has 108 billion result rows. At Spark's million rows a second and core, that is
an hour on 32 cores. A prototype that wrote each tile as a row group of dictionary ids was fast enough, but wrote 8.7 GB,
and it left most rows in one small file that a single reader task then had to read.

**One idea for every shape.** A side's rows are staged once, with spans that say how they repeat: *(1 row, b times)* on the
outer side of a tile, *(b rows, a times)* on the inner, *(n rows, once)* for pairs. Every encoding writes a span's bytes once,
ending on a byte, and copies them. So large tiles, small tiles, a hot key's one partner, padding and nested columns all take
the same code. Nested values are shredded by Spark a row at a time, but only once each.

**Where the bytes go.** One tile of 100,000 x 34,000 rows with the 12 columns of `uniform`, in row groups of 8,192 x 6,800.

| | bytes a row | for 108 billion rows |
| --- | --- | --- |
| The prototype: row groups of 8,192 x 4,096, cold rows included | 0.08 | 8.7 GB |
| Pages of up to 8 MiB of ids, each holding 600 repeats; the inner side's chunks reused along a strip | 0.0185 | 2.0 GB |
| And de Bruijn ids for the inner side's numbers | **0.0085** | 0.92 GB |

The second row is the commit "Write pairs and unexpanded tiles as ordinary Parquet". In it, most bytes were not values but
ids: each page must list the inner rows once before zstd can copy the list, and 0, 1, 2, ... bit-packed does not compress.
Larger pages would be a burden on every reader. But which id a value gets is ours to choose, and ids cut from a de Bruijn
cycle pack into 1 KiB repeated 13 times (`DeBruijnDictionary`). The whole job then wrote 0.97 GB for the product, in 550
files. With a 4 GiB heap on 32 cores, pages are half the size, and it was 1.15 GB.

**What did not work.**

- *The same ids for strings.* They need duplicates in the dictionary. The format allows that, but pyarrow with
  `read_dictionary` then shifts the ids: a four-entry test file failed with an index out of bounds. Strings keep a true
  dictionary, and one inner column of 20,000 publishers costs 0.0033 bytes a row where a number costs 0.0009.
- *Trying the plain encoding whenever it fits a page.* With 8 MiB pages, tiles of 1,000 x 1,000 took 21 ns a row, nine
  tenths of it in zstd. Values that repeat over 32 times now get a dictionary untried: 1.7 ns.
- *Halving a piece until it fits the stage.* With one partner of 1 MB, no half ever fitted, so each row was staged and stored
  by itself, and a test of 200,000 rows filled the disk. A side that is one repeated row now always fits.
- *Row groups that point at the same bytes,* on paper only. The file would be tiny, but Spark assigns a row group to a task by
  its offset, and it would not be ordinary Parquet.

**Other shapes.** One core of a busy machine, warm; the times vary by half from run to run. `WriterBenchmark` repeats this.

| tile | bytes a row | ns a row |
| --- | --- | --- |
| 2 x 500 | 6.7 | 200 |
| 10 x 1,000 | 1.4 | 45 |
| 900,000 x 20 | 0.67 | 20 |
| 100 x 100 | 0.43 | 13 |
| 1,000 x 1,000 | 0.047 | 1.7 |
| 37,000 x 11,400 | 0.0088 | 0.2 |
| 100,000 x 34,000 | 0.0085 | 0.12 |

**Not moving the skew to the reader.** A row group has at most a quarter of its attempt's rows, between 2^20 and 2^26, and a
file at most 2^28 rows. We first cut each attempt into four files and 16 row groups. But the plan already deals a product
to eight tasks a core, so that only made 1,556 files instead of 806, and 1.26 GB of product instead of 0.97. The
largest groups are a burden for a reader that decodes one whole: on two threads, Polars took about 7 GB for four columns.

Spark still packs files into tasks by bytes, so the products' files gather in a third of its tasks. Hashing every column of
`nightly` 0.25, split for 32 cores, in CPU seconds on a busy machine:

| the result of | all tasks | the longest task |
| --- | --- | --- |
| DuckDB, 893 MiB | 48-51 | 2.2 |
| evenjoin, 144 MiB in 505 files | 41-48 | 3.3-4.3 |
| the same, with a cold bucket in each product's task: 273 files | 38-49 | 1.7-2.2 |

The last needs a change of plan, not of writer, and has a price: such a task must go without stand-ins
([placement](placement.md)). With them, the simulated load ratio at full scale rose from 1.04-1.12 to 1.29-1.37.
