# Chains of joins

**Decision.** A lower join's tasks are the mappers of the next join, and hand it columns. Evenjoin's reader reads a union. In a written chain, the join that multiplies rows goes last, and
outer lookups after it. The setting is `spark.evenjoin.chains`.

## The problem

Once [any plan ended in evenjoin's write](any-plan-under-the-write.md), a chain still took 1.7 to 1.9 times the CPU of the same joins written one by one. The lower join's output became Spark's rows,
then batches again, and was then copied to disk for the profile.

## What each change gains

Spark 4.1 on four threads of a busy machine, with 3 million clicks. These are CPU seconds of the tasks, in the last of two or three runs. Earlier runs, with colder code, took up to 60% more.
The broadcast threshold was scaled down with the tables. Each single statement with the setting gave Spark's rows.

| | three tables, one key | four tables and a lookup, other keys | unions as sides |
| --- | --- | --- | --- |
| stock Spark | 28 | 47 | 20 |
| before | 12 | 19 | 7 |
| the reader takes the union | | | **4** |
| columns in place of rows, still copied; for three tables also the new order | 8 | 15 | |
| no copy, and the dictionaries are kept | **7** | **13** | |
| split by hand | 7 to 8 | 9 to 10 | |

In wall time the two chains take 1.2 and 1.3 times as long as by hand, so the goal of 1.0 is missed. The stages show why:

- By hand, the middle join of four tables reads its keys first, and its mappers write the nine rows in ten that have no partner: it shuffles 12 MB. A lazy join cannot pad in its mappers, and shuffles 152 MB.
- The upper join's profile runs all tasks of the lower one for their keys, which takes 0.9 to 1.4 CPU seconds. A sample of a file takes 0.3.

## Options that were not built

| option | verdict |
| --- | --- |
| Write the lower join to temporary Parquet files | It equals the split by hand by construction, and can never beat it. It needs a place for the files, their removal, and a second path for types that Parquet changes. |
| Shuffle the tables of one key once, and join them one after another in each bucket | It would save about 3 of the 7 seconds above. But a key is cold only if it is cold in both joins, and a bucket's budget, its deferral and the accounting all know two sides. **So tables on one key are still shuffled for each join.** |
| Profile the lower join by a sample of its buckets | The profile's counts also decide on keys first and place the mappers, and a lazy upper join has no second chance for a key that it misses. |

## Details

- **A rerun must give the same bytes.** A join with less memory may list the same pairs in other batches. So `OutputColumns` ends a batch by its rows and their sizes alone.
- **Load.** The upper join's mappers are placed by the planned loads of the lower join's tasks, and charged with them. Each join keeps its own cap, and a sum of loads that are each within twice their average is too. No report adds them up.
- **The order** is free if both conditions read one side of the lower join, and neither join pads that side. A sample counts pairs of equal keys, of which a condition may keep few. So an inner join with a condition stays where it is.
  A chain with a UDF, a random value or an expression that refuses everyday values keeps its order.
- **A union** gives each branch its share of the cores. With all cores for each, a union of 31 days would have 31 times the tasks. The largest branch's dictionaries serve all.

## The upper join took the lower one's rows for too narrow

With streamed joins, the split by hand streamed the last of the four tables' joins, and the chain still shuffled it. Forcing `sharedTable=right` cut 18 CPU seconds to 15.
The planner had taken a row's width from the lower join's loads, which also count its narrower input rows, so the shuffle seemed cheap. It now adds the widths of the sides that the lower join emits.

These are warm runs with 5 million clicks, on 8 threads of a very busy machine. Each chain took turns with its split, and had the same rows.

| | chain, s | by hand, s | chain, CPU s | by hand, CPU s |
| --- | --- | --- | --- | --- |
| four tables, before | 6.1, 5.3, 5.4 | 5.6, 3.8, 4.6 | 17, 18, 18 | 14, 13, 13 |
| four tables, after | 3.8, 4.1, 3.1 | 3.8, 3.7, 3.2 | 14, 14, 13 | 12, 10, 12 |
| three tables, before | 6.2, 4.5, 4.3 | 4.8, 3.5, 4.1 | 12, 12, 12 | 11, 11, 11 |
| three tables, after; the plan is the same | 5.8, 3.5, 3.1 | 4.0, 2.9, 2.6 | 11, 11, 10 | 10, 11, 10 |

The later jar had other changes too. The upper join of the three tables is streamed at this size, so their clicks are shuffled once. What remains over the split is about the upper join's profile, 1.4 CPU seconds in both chains.
