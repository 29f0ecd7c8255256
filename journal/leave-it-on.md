# Leaving the jar on

**Decision.** `auto` takes a join if it feeds our write and is large, or on evidence of a skewed key or a large product. Any other keeps Spark's plan. The
evidence is a small sample that the driver reads before the query, or else the partition sizes of Spark's own shuffle. We kept both, since each
sees joins that the other cannot.

## The problem

A platform team sets the jar once, for every query. We took every large join, and aggregated before it, so TPC-DS at scale 5 went from 309 s to 402, and TPC-H
from 93 to 124. Most of that was fact tables grouped by nearly unique keys ahead of selective joins. The rest was lost broadcasts and lost reuse of exchanges.
Size says nothing of who wins: it also left 20,000 x 20,000 rows of one key to Spark, because the tables were small.

## Where evidence can come from

| | cost without skew | |
| --- | --- | --- |
| A sketch in Spark's map tasks | a hash and an update for every row of every shuffled join | Not built. It changes every plan, and sees no broadcast join. |
| A sample taken by a Spark job | a job for each table and key | Not built. `EXPLAIN` would wait for executors. |
| **A sample read by the driver** | once for each version of a table and key; see below | `TableSamples` |
| **The sizes of Spark's shuffle** | none | `ShuffleSizes` |

**The sample** is 32 evenly spaced slices of at most 65,536 rows, of which 2,048 each are kept. Our reader streams pages, so it can begin inside a row group; Spark's
would load whole column chunks into the driver. The side's filters and key expressions are evaluated on the kept rows. So is deduplication: only the groups that the sample met once
stand for more. The smaller table is sampled first, and if it repeats no key, the larger is never read.

**The shuffle's sizes** are only bytes, but a partition that is too large on *both* sides shows a product. We had rejected this source in 0.1, because Spark has by then
built the skewed partition. That was a wrong guess: the partition exists only as blocks in the map tasks' files. `MapOutputsExec` reads those files by map task, each on its own executor. We take over the whole join, and
not only its skewed partitions, because a union of two joins would be a second join path.

## The two compared

[The workloads](../workloads/README.md) at scale 0.5, planned for 16 cores, with each source alone. Each cell is the heaviest key's rows, in thousands, if that source made the join ours. A key then had to
outweigh two cores' share.

| | true | sample | shuffle |
| --- | --- | --- | --- |
| `nightly` | 28 x 8.5 | 26 x 8.6 | 42 x 13 |
| `three-percent` | 300 x 90 | 280 x 87 | 85 x 25 |
| `attribution` | 300 x 90 | 270 x 86 | 140 x 43 |
| `day-window` | 43 x 13 | 44 x 13 | 28 x 8.4 |
| `placeholder` | 8,000 x 0.003 | 7,800 x 0.001 | 4,800 x 0.001 |
| `mid-keys` | 14 x 4.1 | under an aggregate only | 310 x 25, **wrong**, probably two keys in one partition |
| `composite` | 3.2 x 1 | no | 18 x 4.9, **wrong**, probably for its null keys |
| `zipf-both` | 11 x 3.3 | under an aggregate only | no |
| `mid-products`, 100 million pairs in all | 1 x 0.025 | under an aggregate only: 97 million | no |
| `time-sorted` | 1,500 x 0.01 | no | no |
| `uniform`, and seven with mild skew | | no | no |

The sample is the better witness. It was within 10% on the large side of every key that it reported, and it alone sees a broadcast join, or a large product of many small keys.
The shuffle is off by up to 3.5 times either way, since a hot key's rows compress well. With the key as a side's only column, 6,000 rows of 300,000 did not show at all. But
it alone sees a side that is a join, a union, a UDF's result or another format. So the sample decides where it can, and the shuffle is asked afterwards.

**Wrong guess.** We first asked that a key outweigh two cores' share. Both sources err low, so `time-sorted` was missed, with 15% of its clicks on one key. One share is now enough.
At scale 1 the sample then takes `time-sorted`, `zipf-both` and `nested`. `zipf` still stays Spark's on 16 cores, unless it feeds our write.

**The thresholds are reasoned, not tuned:** 16 pairs for an input row, a product of 4 times the input, or 64 times where Spark would broadcast, and 20 million pairs at least. They
affect speed only.

## What it costs

All 103 queries of TPC-DS at scale 5 get Spark's own initial plan. In a profile of eight of them on tiny tables, our rules were 9% of the query thread's time at first and 6% when warm. Much of
the latter was the same two samples compared again after each stage, and for each description of the plan. Both results are now kept.

`harness/run queries SUITE --scale 5 --cores 8 --repeats 1`, on a build shortly before `3e1dd900`. Three or four parts of the suites ran at once on 32 cores, each pinned to its own. Seconds of one warm round; all rows
were equal, and no join was ours.

| | stock Spark | with the jar | ratio | the first, cold round | the goal |
| --- | --- | --- | --- | --- | --- |
| TPC-DS, **43 of its 103 queries**; the other two parts ran out of time | 172.0 | 173.8 | 1.01 | 1.01 | 1.03 |
| TPC-H | 101.6 | 105.4 | **1.04**: 1.06 in one half, 1.00 in the other | 1.03 | 1.03 |
| TPC-H with a quarter of three foreign keys on five values, 16 executors | 68.7 | 64.4 | 0.94 | 1.02 | 1 |

The ten worst queries ran five more times. Five came out at 1.00 or less, and one at 1.11. **Four stayed above our limit of 1.15:** TPC-H q7 at 1.29, and TPC-DS q24b, q63 and q84 at 1.19. We do not know why. Single
ratios ranged from 0.54 to 1.71, and the skewed suite's 0.94 cannot be a gain, so the noise is large. But we did not time Spark against itself, and cannot rule out a real cost. One suspect is the
[warm-up](start-up.md) that the extension runs in local mode, which changes what the JVM compiles; the executors of the third row run none.

We had hoped to be twice as fast on the skewed suite. But each of its keys has 5% of a table, which is less than one of 16 cores' share, so Spark has no straggler to lose.

## What is left

- A key that is hot only after a filter that the driver cannot evaluate, in a join that Spark broadcasts, needs the hint. So does a key on under one row in 8,000 of a large table, unless it
  swells its partition by a quarter.
- Adaptive execution refuses a new plan with more shuffles. Ours loses the partitioning by key, so a join that only the shuffle has shown stays Spark's if the next operator needs that partitioning.
- Iceberg tables are not sampled: their scan does not exist yet when the aggregate is rewritten.
