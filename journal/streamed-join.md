# One table for each executor, and the other side streamed past it

**Decision.** Under our write, each executor holds one side in memory, and the mappers of the other side join and write their rows as they read them.
Only keys with many rows in the table are routed, and the rounds tile those as before. `StreamPlanner` chooses this by cost, against the best shuffle.
It takes the place of [the broadcast join](broadcast-join.md).

## The problem

The peers [beat us on six of the ten logs](runs/keys-first-and-wide-rows.md). We packed, wrote, fetched and partitioned every kept row, and often read the keys once more beforehand.
The broadcast join did not apply: each of its units fetched and grouped the small side again, so that side had to be under a quarter of one split.

## Choices

| question | chosen | why not otherwise |
| --- | --- | --- |
| How does an executor get the table? | Its tasks together read the splits that it lacks, and compare a checksum of every value with the first reading. | A shuffle or Spark's broadcast packs and unpacks the side, even on one machine. This way a late or replaced executor needs no path of its own. |
| Why a stage `build`, then? | It gives the exact size before anything is written, so the fallback to the shuffle is clean. | A computed column counts its errors in an accumulator. If only a failed task had read a split, its error would be lost while its rows stayed. |
| Who joins? | The map tasks of `route 1`. | A unit of `join 1` cannot route, so one heavy key sent the whole broadcast join through the shuffle. |
| Which keys are routed? | Those with over 16 rows in the table, or with two if the profile finds them hot in the streamed side. With several workers, all with two. | The table's counts are exact, so a key that the sample missed cannot multiply a mapper's output. |
| How is the index built? | In parts by hash, each by one thread. | One array needs atomic inserts, is zeroed by one thread, and orders a key's rows by timing. |
| What do the pairs point into? | A small batch of gathered partners. | One batch of the whole table ends at 2 GB a column. |
| Who pads the table? | The stage `pad table`, from the union of the mappers' bitmaps, which an accumulator merges as they arrive. | Marks shared within an executor would not serve a cluster. |
| The load bound? | With several workers, `StreamLoads` counts first, as the broadcast join did, unless the sizes alone make the load certain. | A mapper over a budget cannot route its other rows, since their partners are not in the shuffle. |

## Measurements

These are single cold runs at scale 1, on eight busy cores. They are the CPU seconds of the tasks, from async-profiler. Equal runs differed by a tenth. Only the row counts were compared.

| workload | shuffled | streamed | result, MB |
| --- | --- | --- | --- |
| `bid-requests` | 39.3 | 28.6 | 481, 470 |
| `decoy` | 23.2 | 20.3 | 496, 482 |
| `look-back` | 31.6 | 39.5 | 760, 927 |

The first three shuffled runs came before the footers' estimate of nested columns was corrected, and so had other splits. The collector took 1 to 4 s more with a table, nearly all in the kernel.

**Records.** The table first had an array for each column. With all numbers, ids and null flags of a row in one record, gathering the 5 million partners of `labels` took 1.9 s instead of 3.3.
On `enrichment`, whose partners lie in time order, it took 0.4 s either way.

## Wrong guesses

- We took a row with a partner under a window to have about one. `look-back` was then streamed, and lost: each click was gathered and written beside several impressions.
  The planner now counts all the rows of the key. At the scales tried it shuffles `households`, `uniform`, `uuids`, `wide`, `nested`, `lopsided`, `zipf` and `zipf-both`.
- Each mapper first routed a share of the table besides its split. Routing in two passes needs mappers of one side, so the shares have tasks of their own.
- We trusted the footers' sizes. They gave 71 GB for a side of `bid-requests` that has 0.7.

## Not done

- The planner's weights are reasoned from those of keys first. They were not fitted, and joins near the break-even point were not timed both ways.
- The table has all the rows that pass its side's filter. A filter of the other side's keys could make a larger side fit.
- A table that does not fit is given up whole. A hybrid join would keep a part of the keys.
- A join that feeds Spark's operators or an aggregate is never streamed. Nor is a batch's shared join that pads the table.
- Once the join has begun, an executor that Spark refuses storage memory holds the table uncharged, as it would a broadcast.
