# Keys first

**Decision.** Where the profile predicts a saving, a join reads the key columns first, and routes only the rows that may have a partner. The others are dropped
before their other columns are decoded, or written by the map task that read them. A broadcast filter and a shuffle of hashes are two sources of one `PartnerTest`.

## The problem

In [the profiles of the logs](profiles-of-logs.md), `conversions` moved every row to keep one in a thousand. `look-back`, `shoppers` and `sparse` shuffled most of their rows only to pad them.

## What it gains

These are CPU seconds of all tasks, at scale 1, in one JVM on 8 cores of a busy machine. Each setting ran twice, in turn. A figure with * is a JVM's first join.
Row counts agreed in all runs. `verify` confirmed one result of `look-back`, and one of `sparse`.

| log | `never` | `auto` | its choice | shuffled MB | result MB |
| --- | --- | --- | --- | --- | --- |
| `conversions` | 10.6, 10.1 (broadcast) | 5.4*, 2.4 | filter | 105 to 8 | 1 |
| `sparse` | 16.0, 16.1 | 10.8, 11.5 | filter | 678 to 70 | 664 to 625 |
| `enrichment` | 13.7, 13.5 | 14.4*, 11.0 | filter | 908 to 429 | 250 to 249 |
| `look-back` | 32.7, 31.6 | 27.2, 28.3 | filter | 1,302 to 359 | 704 to 762 |
| `shoppers` | 26.9, 26.5 | 25.5, 25.3 | bits, both sides | 862 to 284 | 778 to 676 |
| `households` | 32.5, 29.4 | 30.2, 29.7 | filter | 829 to 451 | 761 to 797 |
| `labels` | 16.9, 16.6 | 17.1, 17.9 | neither | 637 | 557 |

`labels` runs the same stages under both settings, so its difference shows the noise. Both also take the profile's new sample, whose cost was not measured by itself.
In a cold run of 7.9 s, all planning between `profile` and `route 1` took 0.09 s. Nothing was timed on several machines.

## Where each form wins

Here both are forced, so both test both sides.

| log | `filter` | `bits` |
| --- | --- | --- |
| `conversions` | 5.7*, 2.9 | 3.4, 3.0 |
| `sparse` | 12.3, 11.9 | 10.6, 10.5 |
| `shoppers` | 21.1, 22.0 | 19.8, 19.6 |

- **The filter wins if only the larger side needs testing.** Then only the smaller side's keys are read beforehand: 0.1 CPU seconds on `sparse`, against 2.3 for the two stages of `bits`.
- **The bits win if both sides need it,** even on one machine. We had expected that only on large clusters. We take the cause to be the cache: a filter of 40 MB misses it on each lookup, and each row is also looked up in its own side's.
- Beyond 256 MiB of filter, only the bits are possible.

## Where padded rows go

| option | outcome |
| --- | --- |
| Through the mapper's local shuffle blocks, as null keys go | Not built. They would still be packed, stored and unpacked. |
| The mapper drops them, and `join 1` scans the split again | Built first, and gained no CPU: 33.4 and 30.7 s on `look-back`, against 29.9. Routing 11% of the left rows still took 6.5 s of 9.6, since every page has a kept row. It remains for aggregated joins, which have no output while they route. |
| The map task writes them | Chosen for writes. Its sink's result travels in an accumulator, and the first successful attempt counts. |

The second scan is unsafe in a lazy join. Spark's own overwrite may have deleted the files by the time that the rows are pulled. We had assumed that Spark refuses such a statement.

A task that pads is as large as a split. So the plan asks for four splits a worker, and places each as if it padded all its rows. On five local workers of one core, a full join of `sparse` had load ratios of 1.12 and 1.13.

## Other decisions

- **The estimate needs no stage.** The profile keeps all rows of the keys with the lowest hashes, which are the same keys on both sides, and the real test runs on them. It predicted 2,795,403 rejected rows of `enrichment`; there were 2,804,770.
- **The estimate may be far too low,** if the profile skips the one row group that has all the partners. The first version then planned 25 buckets for 32 workers. The kept rows now have a floor.
- **Frequent keys count as kept,** since the sample says nothing of them. So `conversions` was estimated to keep 28%, and a first threshold of 25% sent it to the broadcast join, at four times the cost. The threshold is now 50%.
- **A hot key must not overload the shuffle of hashes.** Each task skips the entries that are in a small cache of recent ones, and replays that cache when it uses the bits. That needs no profile.
- **Time cells** are as wide as the longest sampled window. A row with a longer window passes, and lets all rows of its key pass. Cells are used only if most rows span at least four.
- **Checks.** A row that misses its own side's filter fails the join with `NOT_REPEATABLE`. So does another order of keys under `bits`, or a rerun or second scan that keeps other rows.

The costs in `KeysFirstPlanner` are rough fits to these runs: about 2 ns to shuffle and join a byte of a batch, and 5 ns to read a byte of a file. The factor of 2 for a network is a guess.

## Not done

- The stage `keys` reads again the keys that `profile` has just read. Under `bits`, fusing them would save about a second of the figures above.
- A broadcast join does not use the filter. The plan chooses one of the two.
- The exact counts of `bits` do not replace the profile.
