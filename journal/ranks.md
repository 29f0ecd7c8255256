# Bands on types that do not fit a long

**Decision.** Every ordered value gets a *rank*, a long that never falls as the value rises. An even rank stands for one value, and an odd one for several. The band is on the
ranks, and the conjunct is evaluated only on the pairs whose ranks are equal and odd. Text, binary values and wide decimals are ranked between splitters from a sample.

## The problem

A band compared longs. So a window on nanosecond times, `UINT64`, ISO text, or `DECIMAL(18,2)` plus 5 tested every pair of a hot key. With 80,000 rows a side, nanoseconds were not done
after 285 CPU s, where microseconds took 26. `--asof` refused these types. As mere payload, nanoseconds made a shuffle 6.3 times as large, since each travelled as a whole row of Spark's.

## Options

Only the last was built. The others were rejected by reasoning.

| option | |
| --- | --- |
| The first eight bytes, or a saturated number | All ISO times of a month tie, and so do all URLs of a site and all `DECIMAL(38,18)` above 9.3. |
| A rank like a double's | No sample is needed, but 512 consecutive `UINT64`s above 2^63 tie, and IPv6 addresses far more. |
| Compare the values themselves in the kernel | The ranges, the blocks' extremes, the cells of `keys` and the streamed join all hold longs. Each would need a second form. |
| Strip the common prefix | It fails on two sites' URLs, and on times around New Year. |
| **The interval between sampled splitters, and then the bytes after the prefix shared with the nearer one** | Any splitters keep the order, so the sample affects only speed. The bytes are digits in the sample's alphabet, which fits about ten characters of a time. |

A sample needs a stage before the profile. The expressions exist by then, so they hold a `RankScale` that is filled in later. Two stages with different splitters would lose pairs, so a scale that is serialised
before it is fitted stays empty for good. If Spark computes both sides, they are copied first, and sampled and profiled from the copies.

Two cases need no sample. A sum of short decimals has 19 digits by its type, but a bound on its magnitude shows that it fits a long, and its band is exact. A time in nanoseconds is ranked by twice its number.

## Why ranks have a parity

Keeping the conjunct as an ordinary filter would have been right, and slow in four ways. `<` over a burst of one value would list the whole product. An as-of join would know no right row to match. `EXISTS` and counts would
be planned by their pairs. And each pair would pay for Spark's calendar or `BigDecimal`. With the parity, a strict bound moves its right rank to the next that another value can have, and the plan treats the join as unfiltered.
An aggregate gets tiles for all but the tied pairs.

## Nanoseconds in a column

A long would be smallest, but Spark's type goes beyond 2262, and `coalesce(valid_to, '9999-12-31')` must not fail in a join. Parquet uses all 64 bits, so no value is free to mark an exception. They are therefore
eight bytes, and more only outside that range. The cost is that the shuffle cannot pack their bits: 88 MB against 48 for microseconds, in the payload trial below.

## What it takes

CPU seconds of the command line on eight cores of a busy machine, single runs, each checked against DuckDB. Half of the rows have one key, and a window has about 0.6 partners. About 20 s of each are the start.
The last column is a second series, with a later build.

| a window on | 0.4 M rows a side | 4 M | 4 M again |
| --- | --- | --- | --- |
| microseconds | 21.9 | not valid: the run also built the class archive | 32.3 |
| nanoseconds | 22.7 | 35.5 | 36.5 |
| a difference of them | | 35.9 | |
| `DECIMAL(18,2)` | | 39.9 | |
| `BIGINT` plus a fraction | | 47.2 | |
| `UINT64` above 2^63 | 26.6 | 52.3 | 46.5 |
| `DECIMAL(38,18)` | | 57.9 | 52.0 |
| ISO text | 28.5 | 52.5 | 46.8 |
| URLs | | 51.4 | |
| DuckDB, rewritten by hand as a join on cells of integers | 0.2 | 2.6 | |

An as-of join of 4 M rows took 32.0 on microseconds, 35.4 on nanoseconds, 37.9 on ISO text, 38.0 on URLs, 40.2 on `DECIMAL(38,18)` and 40.7 on `UINT64`. DuckDB took 5.1 on integers.
As payload, nanoseconds took 22.7 and microseconds 22.1.

**The goal of 1.5 times microseconds is missed for wide decimals, at 1.6.** Text and `UINT64` reach 1.45, but only with the start counted in: without it they take about twice as long, so larger joins will miss it too. Our guess is that the
time goes to `BigDecimal` and to an array for each ranked value. Ranking straight from the column's bytes is the next step.

## Wrong guesses

- We measured the shared prefix from zero outside the first and the last splitter, and its count has eight bits. So with a prefix of 1,000 bytes, all values beyond the sample tied. `SplittersTest` found that.
- We expected the difference of two times in nanoseconds to have them. Spark subtracts the microseconds alone, so that band is exact on those. For the same reason, an order by that distance stays Spark's.

## What is left

Text under a collation, structs and arrays have no rank. Nanoseconds inside a nested column still go through Spark's reader. A difference of decimals is a band only against a constant.
