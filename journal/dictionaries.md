# One dictionary for a column, from page to page

**Decision.** Before any row moves, the driver reads a few dictionary pages of each column of text, and makes one dictionary of them for the job. The reader
translates each page's entries once, rows carry an id through the shuffle, and the writer needs no hash table for them. A value that the dictionary lacks travels as itself.

## The problem

A country or a publisher is an id in the input's pages and an id in the result's. In between we expanded it, copied it six times, and hashed it to
find a new id. With 36-character ids and a user agent, a row took 231 bytes of the shuffle; it now takes 132.

## Where the dictionary comes from

| option | |
| --- | --- |
| One for each frame | A frame has a few hundred rows, so its dictionary would be nearly as large as its values. |
| One for each mapper, sent beside its blocks | Every executor would fetch and translate every mapper's: 1.6 GB each, for 4,000 mappers and 400 kB. |
| From the profile's sample of rows | The profile reads only keys, and would have to decode every column of text. |
| **From dictionary pages** | Chosen, without building the others. Whoever wrote the files has found the frequent values already. Up to 2 million rows' worth, from eight files, took 0.14 s. |

The pages give no frequencies. Values that are in several pages come first, and the rest in the order of their first appearance, which is roughly by frequency.

## It affects speed only

- **An escape for each value.** A column is its ids and a second column, `others`, for nulls and absent values. While that is empty, it takes no bits.
- **The index may refuse a value.** A look-up tries at most 16 cells, so chosen values cannot make it slow, and it needs no seed.
- **An unreadable file gives no pages.** The scan then waits for it, or names it, as it always did.
- **Load is counted in the values' own bytes,** so promise 5 means what it meant.

Keys get no dictionary: their hash must be that of the value on both sides. Neither do tables of under a million rows, nor sides that Spark computes.

## What it costs

Translating a page costs a look-up for each entry: 3 ns a row on `uniform`, and 25 with the three large dictionaries of `uuids`. Every task gets the dictionaries, at most
4 MB of values for a side. Numbers have none. Doubles that are short decimals [travel as their digits](row-cost.md) instead.
