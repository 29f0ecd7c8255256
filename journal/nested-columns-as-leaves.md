# Nested columns as leaves

**Decision.** A nested column that only passes through a written join is replaced by ordinary columns: one for each leaf, and one for the presence of each innermost struct.
A leaf within a list is a column of bytes, with each row's Parquet entries. Our reader makes those columns and our writer takes them; `core` and Spark's plan know nothing of it.

## The problem

Spark's reader read every nested column, we copied each value into an `UnsafeRow`, shuffled those bytes, and walked them again in the writer. That was
[over half of the CPU time](profiles-of-logs.md) of `bid-requests`, and its shuffle was 6.5 times its input.

## The options

Only the last was built. The others were judged by reading the code.

| option | why not |
| --- | --- |
| A new kind of column, with offsets and children | Every loop of the shuffle and the join would need a third case. |
| One compact value for the whole field, in place of the `UnsafeRow` | A struct's text could not use the job's dictionaries, nor its numbers the bit packing. Every reader of Spark's form would pay for a conversion. |
| A Catalyst rule that projects the leaves under the join and assembles them above it | Only the footers tell whether our reader can take a column. For all other files, each leaf would have to be cut out of Spark's form, which is slower than before. Plans and their digests would change too. |
| Leaves below the plan, chosen for one run after the footers are read | |

## How it works

- `LeafSearch` follows the wanted type through each file's schema, and gives a table from the file's definition levels to the result's. So `required` fields, two-level lists
  and reordered fields cost nothing later, and files of one table may differ in them.
- `StructPages` and `ListPages` present a leaf as the pages of a flat column. So windows, bounded batches, dictionaries and selective reads exist once.
- An entry of a list has one header byte, with both levels and the value's length (`EntryFormat`). The reader and the writer each run one loop over all entries, with no branch at a row's end.
- `LeafJoin` chooses the columns. A field such as `device.geo.country` in a key, a filter or a projection is replaced by its leaf, so it does not keep the struct whole.
  Any other use does, and so does the right side of an as-of join, whose ties are broken by the bytes of Spark's form.
- A column stays with Spark's reader if any file lacks one of its fields, spells one in another case, needs its dates rebased, or has a type that our reader does not know.

## What it gains

These are CPU seconds from `harness/profile`, on 8 cores of a machine with a load of 25 to 50. Each is one run, unless it has two figures, so differences under a tenth mean nothing.

| `bid-requests` at scale 1, cold | all | without the start and the compiler | shuffle, GB |
| --- | ---: | ---: | ---: |
| Spark's reader | 132 | 101 | not noted; 4 in the earlier profile |
| leaves | 81 | 54 | 1.53 |
| leaves, and the job's dictionaries for whole lists | 81, 80 | 54, 52 | 1.28 |

That was before the shuffle and the writer were reworked for wide rows. The dictionaries of lists come from 2,048 rows of each of 8 files. They cost the reader and the writer about what they save the shuffle, and were kept for their bytes.

- **`nested` at scale 1.** Four joins in one process took 58 seconds besides the start and the compiler, so 14.5 each, with the reworked shuffle. The first of them was cold. The floor is 1.5, and the goal of 12 is missed.
  The shuffle has 278 MB for 1,403. What only nested columns need is under a fifth of the 58: 2.5 seconds to assemble lists, 4.2 to take them apart, and about 3 for levels. The rest is what flat columns cost.
- **A selective read.** With 1% of the rows of `bid-requests` kept, assembling all lists took 3.7 seconds in four joins, and passing over the others takes 1.3 (`WantedRows`). Levels and values are still decoded for all rows of a page, which with decompressing takes 5.

## What is left

- A task that starts within a row group decodes a list's pages up to there, since a version 1 page does not say how many rows it has. That was 3 of 21 seconds in the selective read. An offset index would tell.
- The writer hashes each string of a list again. It could decode a dictionary of lists once, into ids of their elements. We estimate 5%.
- A field that only some files have could be read as nulls.

## Wrong guesses

- `ScanColumn.holdsBytes` meant both that the values are bytes and that the column is. For a list of small decimals those differ, and the random types of `NestedFuzzTest` found wrong values at once.
- Three cases in which the strings differed were Spark's fault: 4.3's vectorised reader returns other bytes of the page for `DELTA_BYTE_ARRAY` in uncompressed version 2 pages. pyarrow agreed with us on the one that we checked.
- "The dictionary was missing" looked like a fault of Spark's page skipping. It was the test's: parquet-java's default `ValuesWriterFactory` is one object for all threads.
