# Which mechanisms earn their place

**Decision.** We switched each doubtful mechanism off, and measured. One is deleted: the rewriting of aggregates over joins that fall
back to Spark. We also deleted the parallel deletion of shuffle files and forcing files in the background, and [had to bring both
back](#two-deletions-were-wrong).

## The problem

Several mechanisms had been argued for but never measured, or measured only together and on a busy machine. And the many fixes since
0.1 might have cost speed. [The plugin's mechanisms](resilience-plugin.md) have their own entry.

## Method

Times are seconds of the whole process on 32 idle cores, as the median (range). One build, `958aa23` with a temporary switch for each
mechanism, ran the variants in random order, six times each unless the table says otherwise. Each [workload](../workloads/README.md)
had one new seed. All variants gave the same row counts, and the aggregates the same checksum. A gain counts only if it exceeds the range.

## Results

| mechanism | workload, measure | with | without | |
| --- | --- | --- | --- | --- |
| class-data archive | `nightly` 0.01 | 3.65 (3.52-4.02) | 5.21 (5.12-5.70) | kept |
| class preloading | `nightly` 0.01 | 3.65 (3.52-4.02) | 4.58 (4.22-5.44) | kept |
| warm-up joins | `nightly` 1 | 5.61 (5.14-6.40) | 6.78 (6.13-7.42) | |
| | its CPU seconds | 78 (72-87) | 110 (101-122) | kept |
| warm-up joins in a local Spark session | `nightly` 1, the first statement, 3 runs | 9.7 (9.3-9.9) | 10.9 (10.0-11.1) | kept |
| compiler directives | `nightly` 1 | 5.61 (5.14-6.40) | 6.15 (5.64-6.88) | |
| | its CPU seconds | 78 (72-87) | 101 (91-104) | kept |
| de Bruijn dictionary ids | `three-percent` 0.5, 3 runs | 6.1 (5.7-6.3) | 5.9 (5.8-6.3) | |
| | the result's MB | 615 (615-615) | 855 (853-856) | kept |
| `BucketCache` | bytes sent, over a hash shuffle's, 3 runs | 1.04 (1.04-1.09) | 2.01 (1.98-2.01) | kept |
| `BucketPairs` | 150,000 keys of 2,000 x 2,000: rounds; tasks; bytes sent | 1; 1,738; 1.00 | 2; 5,290; 1.12 | kept |
| a bucket in each product's task | the longest task of a reader, [measured before](tile-writer.md) | 1.7-2.2 | 3.3-4.3 | kept |
| deleting shuffle files in parallel | `uniform` 5 | 9.8 (9.4-10.4) | 10.1 (9.6-10.6) | kept, [see below](#two-deletions-were-wrong) |
| forcing files in the background | `uniform` 5 | 9.8 (9.4-10.4) | 9.8 (9.3-10.1) | kept, likewise |
| rewriting aggregates over Spark's joins | `uniform` 0.1, a warm statement, 3 runs | 8.0 (7.5-8.0) | 2.1 (2.1-2.7) | **deleted** |
| | 20 M x 0.4 M rows, grouped by one side | 8.3 (7.5-8.8) | 3.4 (2.9-3.9) | |
| | the same, grouped by both sides | 13.5 (13.3-15.1) | 5.3 (4.5-5.6) | |
| | `three-percent` 0.1 | 6.9 (6.9-8.3) | 18.8 (17.2-21.4) | |

The last commit that has the deleted rewrite is `7301705`.

**The rewrite was our worst guess.** We had extended it to small tables because those can make a giant product, and never timed it on
tables that do not. There it made a query 2.4 to 3.8 times slower than Spark's own plan. The planner cannot see a giant key, and our jar must not
slow a query down. So a small table with a giant key now needs the hint `EVENJOIN`, which the query that a refusal suggests has.

**`BucketCache`** ran on six workers of one busy machine, so only bytes were compared: 300 keys of 300 x 300 among 1.2 million rows a side,
with a sample made to miss them. The promise is at most 1.5.

**`BucketPairs`** is the narrowest. It changes one of the 13 cases of `FullScaleTest`, which counts and does not time. There it saves a round,
and raises the load ratio from 1.15 to 1.31. Its median term, switched off alone, changed none of the 13; that needs a case of its own.

Within class preloading, the two-row shuffle and the other optional steps gave 3.65 against 4.21 (3.83-4.87), which is not beyond doubt.

## Speed against 0.1

Four runs of each, alternately. Row counts were equal, and DuckDB verified the new results of `uniform` and `attribution`.

| | 0.1, `d87c592` | `8db5608` |
| --- | --- | --- |
| `nightly` 5 | 11.8 (11.1-16.3) | 11.6 (9.9-12.3) |
| `uniform` 5 | 11.0 (10.2-11.9) | 10.7 (9.1-11.7) |
| `attribution` 5 | 12.8 (11.8-13.5) | 12.8 (10.5-13.4) |
| `nightly` 2 in Spark SQL, both sides `SELECT DISTINCT *` | 34.6 (28.6-42.1) | 36.5 (32.0-38.4) |

The last row includes [the new sort](repeatable-sides.md). The machine grew faster from run to run, so a loss of 5% could hide in these ranges.

A later comparison, of `8936dc4`, was steadier, and suggests that there is such a loss. It too has four runs of each, alternately, on a new seed; DuckDB
verified one result of each build and workload. The command is `./evenjoin join data/left data/right --on device_id --how full --out out`.

| | 0.1, `d87c592` | `8936dc4` |
| --- | --- | --- |
| `nightly` 5 | 9.96 (9.45-11.64) | 10.82 (10.59-11.00) |
| `uniform` 5 | 9.34 (9.12-10.23) | 10.05 (9.97-10.33) |
| CPU seconds of both | 409 (391-452) | 425 (422-437) |

The medians are 8 to 9% higher, though inside 0.1's ranges; the newer build was slower in three pairs of four. Both `8db5608` and `8936dc4`
lack the two mechanisms of the next section.

## Two deletions were wrong

The table measured the parallel deletion and the forcing in the background at scale 5, where the result has 2.9 GB. It showed no gain, so
`95e569d` and `4dd3fec` removed them. But both save time in proportion to the bytes, and that size hid it. At scale 15:

| `uniform` 15 | seconds |
| --- | --- |
| 0.1, `d87c592`; five runs, alternately with the next | 22.9 |
| `ca96c7b`, with neither mechanism, at the same CPU time; the ranges do not meet | 31.5 |
| on another machine: `ca96c7b` | 20.8-21.6 |
| the same with both brought back, which is as fast as 0.1 there | 16.2-18.1 |

The two were brought back together, so we do not know how the gain divides between them. A mechanism must be measured at the size that it is meant for.
