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

## An aggregated side

The sample used to drop every group that it met twice, as standing for no others. So a side that an aggregate shrinks a hundredfold vanished from it. Such groups now count as themselves, and
Chao's estimate, from the groups met once and twice, limits what the others are scaled up to. 10,000 groups of one key, each met one to seven times, come out between 9,000 and 11,000.

An aggregate that no sample can follow was missed by a race. It is small, so its shuffle ends first, and Spark broadcasts it before the other side's sizes are known. `ShuffleSizes` now looks through that broadcast.

## A product of many keys

Under Spark's operators we first took only a heavy key, **on the wrong guess** that the pairs of many small keys must be made anyway, and that Spark makes them as fast as we do.
TPC-DS's q72 has 19 billion such pairs at scale 10, of which an inequality keeps one in twenty. It took 54 s on six cores, and 13 s with our hint. So we tried products that favour us less.
Seconds on three cores of a busy machine, in single runs:

| pairs for each input row | no condition | `<>` | `<` that nearly all pass | reading a text of each side |
| --- | --- | --- | --- | --- |
| 5 | 3.2, ours 1.6 | 3.6, 2.4 | 3.4, 1.9 | 6.6, 3.6 |
| 20 | 2.0, 0.9 | 2.2, 1.3 | 2.1, 1.1 | 7.3, 7.0 |
| 68, which Spark broadcasts | 1.4, 0.9 | 1.7, 1.7 | 1.8, 0.8 | 15.4, 12.7 |

We had built a rule for inequalities alone, and dropped it for one that takes any large product. It has two limits, which are reasoned and not tuned. Each core must have `minPairs` of the pairs, since Spark spreads
them well too, and our stages must be repaid. And no operator above may want the rows partitioned by the key (`TagReusedPartitioning`), since it would then shuffle the whole product.

## Which workloads are ours

At scale 1, with no hint, and checked again on `68a37175`. Into our write, each of 17 workloads was ours (`uniform` was not tried); the second check wrote the eight of the last two rows. So is
20,000 x 20,000 rows of one key in a small join. Under Spark's operators, `EXPLAIN` shows that the sample takes these:

| | under `count(*)` | rows for other operators, 16 cores | 400 cores |
| --- | --- | --- | --- |
| `three-percent`, `attribution`, `nightly`, `day-window`, `zipf-both`, `time-sorted`, `placeholder`, `nested` | ours | ours | ours |
| `mid-keys` | ours | | ours |
| `mid-products` | ours | | |
| `zipf`, `composite`, `wide`, `uuids`, `small-groups`; `lopsided` and `long-text`, which Spark broadcasts | | | |

We leave the last row as it is. A key stays Spark's only if it is less than one core's share, or under 20 million pairs or 1.25 million rows, which is a second or two of one task. There is no straggler to remove, and we would lose Spark's partitioning and reuse of
exchanges. A key that is hot in one side alone, as in `zipf`, can still be taken after the shuffle, which `EXPLAIN` does not show.

## What it costs

Before we took products of many keys, all 103 queries of TPC-DS at scale 5 got Spark's own initial plan. We profiled two rounds of them at scale 1. Our code was 0.7% of the process's CPU time, and half of that was the samples, which are read once.
In the query's own thread it was 12 ms a query. A third of that is spent once, on samples, and a sixth on size estimates that Spark would compute anyway. Nothing there was worth removing.

`harness/run queries SUITE --scale 5 --cores 8 --twin`, with the jar of `54db7880`. The twin is a second stock Spark. Four parts ran at once on 32 cores, each pinned to its own. Seconds, and no join was ours.

| | stock Spark | with the jar | ratio | the twin's ratio | the goal |
| --- | --- | --- | --- | --- | --- |
| TPC-DS, all 103 queries, one warm round | 392.1 | 403.8 | **1.030** | 1.011 | 1.03 |
| the same without q72, which took 20.8 s and 27.9 | 371.4 | 375.9 | 1.012 | 1.009 | |
| its first, cold round | 539.2 | 543.1 | 1.007 | 1.003 | |
| TPC-H, two warm rounds | 225.9 | 224.5 | **0.994** | 0.989 | 1.03 |
| its cold round | 132.0 | 131.4 | 0.995 | 0.995 | |
| an earlier build: TPC-H with a quarter of three foreign keys on five values, 16 executors | 68.7 | 64.4 | 0.94, and 1.02 cold | | 1 |

Single queries of TPC-DS ranged from 0.61 to 1.59 with the jar, **and from 0.60 to 1.57 for the twin.** Except in q72's part, the worst query and the twin's worst ran five more times. Those 13 came out between 0.74 and 1.11
with the jar, and between 0.80 and 1.12 for the twin. Two parts, of 14 and 8 queries, ran out of time in these repeats, before their rows were compared. All other rows were equal.

q72 ran again by itself on `a1b1836b`: medians of three were 19.4 s and 20.1, a ratio of 1.04. That run also reported other rows. So did a repeat elsewhere, which showed the one extra "row": a warning of the JVM's
collector, on standard output. The harness now sends those to the log.

**Wrong guess.** An earlier run without a twin gave 1.04 for TPC-H, and 1.29 for its q7 even in five repeats, and we suspected our [warm-up](start-up.md). This time q7 was at 0.95. Two JVMs differ by as much.

We had hoped to be twice as fast on the skewed suite. But each of its keys has 5% of a table, which is less than one of 16 cores' share, so Spark has no straggler to lose.

### Scale 10

`harness/run queries tpcds --scale 10 --cores 4 --repeats 1 --warm-up-data DIR`, with the tables of scale 1 in `DIR`. Each query was timed once, and all rows were equal. Eight parts of 13 queries were to run side by side on 32 idle
cores. Three failed at once, since each run unpacked the queries anew, which is mended. Their queries ran later as one part, on a busy machine.

| | stock Spark | with the jar | ratio |
| --- | --- | --- | --- |
| 65 queries, idle machine; no join was ours | 613 | 632 | 1.03 |
| 37 queries, busy machine; no join was ours | 345 | 335 | 0.97 |
| q72, busy machine; ours | 106 | 35 | 0.33 |
| **all 103** | 1,064 | 1,002 | **0.94** |

**The total is faster only for q72.** Single runs cannot show the other goal, that no query is 10% slower: their ratios ranged from 0.61 to 1.80, as [a twin's](#what-it-costs) do. We ran six of the worst again, five to seven times each.
Five came out between 0.78 and 0.99. q79 stayed at 1.42 in the same two JVMs, and was at 0.85 in two new ones. About 25 others were over 1.1 in their one run, and were not repeated.

**Where the 3% goes.** The mean ratio of those 65 queries is 1.04, with a standard error of 0.02, so much of it may be noise. There is no extra stage. `EXPLAIN` of all 103 takes 10.5 s with the jar and 7.6 without
while the samples are read, and 6.6 against 6.0 afterwards. That is 0.3% of a round, and at most 2% when each of eight processes reads its own samples. We removed nothing.

## Deduplicated sides

`harness/run queries deduplicated --scale 0.5 --executors 4 --heap 1500m --repeats 1 --baseline DIR`: `a1b1836b` against `d87c592`, the five sides at once, each on four cores of its own. Seconds of one warm run.
All ten statements were on our operator, with equal rows.

| | write, then | now | ratio | report, then | now | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `row_number` | 20.4 | 19.5 | 0.96 | 13.3 | 12.3 | 0.93 |
| `dropDuplicates` | 21.3 | 24.9 | **1.16** | 14.8 | 14.0 | 0.95 |
| `max_by` | 22.2 | 23.4 | **1.05** | 16.7 | 13.3 | 0.79 |
| `lag` | 20.1 | 21.3 | **1.06** | 4.8 | 3.9 | 0.83 |
| `DISTINCT` | 18.3 | 22.5 | **1.23** | 13.6 | 14.7 | **1.08** |

All ten together took 1.02 times as long warm, and 0.92 cold. The goal was no slower, and **the writes missed it by 9%,** in single runs. No statement ran out of memory, nor did one in a single process of 1.5 GB with four or eight tasks.

We suspected the sort and the copy that make a [rerun repeat such a side](repeatable-sides.md). **That was a wrong guess.** In a profile of `DISTINCT` and `dropDuplicates`, the sort is 2% of the tasks' time and the copy about 4%. The copy spares
a second run of the aggregate, which cost `d87c592` a fifth to a quarter. The compilers take a third of the executors' CPU time, which may be why single runs on four cores differ so. These are the tasks' CPU seconds for the writes, on a busy machine:

| | first round, `d87c592` | `68a37175` | second round, `d87c592` | `68a37175` |
| --- | --- | --- | --- | --- |
| `row_number` | 58 | 53 | 42 | 33 |
| `dropDuplicates` | 54 | 48 | 65 | 41 |
| `max_by` | 65 | 51 | 70 | 43 |
| `lag` | 42 | 38 | void: the machine paused | 32 |
| `DISTINCT` | 56 | 47 | 55, on new executors | 42 |

With the compilers and the collector, the first round took 432 and 415 CPU seconds. An earlier pair of warm runs, on `6e1c3a4e`, had `DISTINCT` at 44 and 45, and `dropDuplicates` at 57 and 39. So we changed nothing for it. **Wall times were not
taken again on an idle machine;** on the busy one they went either way, by up to 1.5 times.

## What is left

- A key that is hot only after a filter that the driver cannot evaluate, in a join that Spark broadcasts from the start, needs the hint. So does a key on under one row in 8,000 of a large table, unless it
  swells its partition by a quarter.
- Adaptive execution refuses a new plan with more shuffles. Ours loses the partitioning by key, so a join that only the shuffle has shown stays Spark's if the next operator needs that partitioning.
- Iceberg tables are not sampled: their scan does not exist yet when the aggregate is rewritten.
- A product of many keys is not taken if only Spark's shuffle could show it, since its partitions are even. One that is cached, and later grouped by its key, costs a shuffle that Spark's would not.
- The skewed TPC-H has not been timed again.
