# All 25 statements of the night

The night is that of [an advertising firm](../any-plan-under-the-write.md), with 5 million clicks and 1.5 million impressions. Stock Spark 4.1 and the same Spark with the jar of 843a5050 took turns, each with 8 threads and 4 GB.
The machine's 32 cores had a load of 60 to 115, so wall times are rough. Each statement ran once, with code that was mostly cold. All 25 results equalled Spark's.

| statement | Spark, s | jar, s | Spark's tasks, CPU s | the jar's tasks, CPU s |
| --- | --- | --- | --- | --- |
| `full_join` | 151.5 | 7.5 | 63 | 9 |
| `left_join` | 12.6 | 3.9 | 37 | 12 |
| `three_same_key` | 17.4 | 10.1 | 59 | 14 |
| `four_other_keys` | 12.1 | 6.5 | 52 | 20 |
| `dedup_sides` | 13.0 | 10.0 | 49 | 37 |
| `union_sides` | 10.9 | 3.8 | 34 | 9 |
| `aggregated_side` | 5.7 | 2.9 | 31 | 10 |
| `iceberg_overwrite` | 16.0 | 7.6 | 57 | 16 |
| `iceberg_merge` | 13.8 | 16.8 | 54 | 45 |
| `delta_overwrite` | 29.0 | 15.5 | 67 | 25 |
| `delta_merge` | 21.9 | 17.2 | 69 | 57 |
| `count_distinct` | 17.7 | 7.8 | 56 | 36 |
| `percentiles` | 5.5 | 4.4 | 20 | 12 |
| `multi_touch` | 29.7 | 17.1 | 100 | 64 |
| `then_dedup` | 12.5 | 10.4 | 41 | 31 |
| `then_explode` | 7.8 | 6.9 | 22 | 14 |
| `then_repartition` | 13.0 | 7.0 | 53 | 20 |
| `then_sort_within` | 17.7 | 8.1 | 58 | 34 |
| `then_order_by` | 20.8 | 13.6 | 68 | 48 |
| `selective` | 4.8 | 1.4 | 16 | 3 |
| `wide_json` | 7.3 | 4.1 | 22 | 12 |
| `lookback_tonight` | 3.6 | 1.5 | 15 | 2 |
| `lookback_tomorrow` | 2.8 | 1.1 | 12 | 2 |
| `bucketed` | 5.8 | 1.6 | 23 | 5 |
| `dbt_model` | 18.0 | 7.7 | 44 | 14 |

| | wall time | CPU | goal |
| --- | --- | --- | --- |
| the whole night | 2.4 times as fast | 2.0 | 3 |
| without `full_join` | 1.7 | 2.0 | |
| the 13 with a chain, a `MERGE`, buckets or a step after the join | 1.5 | 1.7 | 2 |

So this run misses both goals. Under an aggregate, a window, a sort or a `MERGE`, most of what is left is in the stages of Spark's operators.
The jar wrote 24 results. `iceberg_merge` keeps Iceberg's writer, whose commit is atomic too.

## Three statements seemed slower than Spark

A profiler was attached to the jar's JVM just before `then_dedup` and `then_explode`, which then took 29.4 s against 13.3, and 14.7 s against 9.6. Even the scans of the second took several times their usual CPU.
The table has the first of three later runs of these two, without the profiler. It stayed on for the next three statements. `iceberg_merge` was slower without it, though on less CPU.

| in a new JVM, with a later jar | Spark, s | jar, s | Spark, CPU s | jar, CPU s |
| --- | --- | --- | --- | --- |
| `then_dedup` | 12.5, 14.1, 14.6 | 10.4, 9.3, 5.7 | 41, 36, 35 | 31, 22, 21 |
| `then_explode` | 7.8, 9.2, 9.2 | 6.9, 4.4, 4.3 | 22, 21, 22 | 14, 8, 8 |
| `iceberg_merge` | 16.6, 12.7, 14.0 | 11.5, 12.8, 9.6 | 65, 45, 39 | 36, 29, 27 |

## Warm, and why the night still misses its goal

The jar of 9dac797e ran with `evenWaves=true`, on 3 million clicks. Each Spark had 5 GB and the same four cores of a machine with a load of about 35. Each statement ran twice, in turn, and all 25 results equalled Spark's.

| Spark against the jar | first run, s | second run, s | second run, tasks' CPU s | goal |
| --- | --- | --- | --- | --- |
| the whole night | 244 / 113 = 2.15 | 214 / 87 = 2.47 | 533 / 222 = 2.41 | 3 |
| without `full_join` | 215 / 110 = 1.96 | 187 / 85 = 2.20 | 498 / 218 = 2.28 | |
| the 13 | 120 / 67 = 1.79 | 112 / 54 = 2.06 | 307 / 153 = 2.01 | 2 |

So the 13 reach their goal only when warm, and by less than the noise. The earlier run had other tables, cores and load, so the difference from it is not the gain of the changes below.

These are percentages of the tasks' CPU time in a second run, by async-profiler, before those changes.

| | Spark's operators and shuffles | evenjoin's scans and joins | columns to rows, and checksums | rows to columns | evenjoin's writer |
| --- | --- | --- | --- | --- | --- |
| `count_distinct` | 75 | 23 | 2 | 0 | 0 |
| `dedup_sides` | 74 | 18 | 0 | 3 | 5 |
| `multi_touch` | 69 | 18 | 2 | 6 | 4 |
| `delta_merge`, with Delta's log and its copy of the source | 69 | 22 | 1 | 6 | 2 |
| `then_dedup` | 62 | 29 | 3 | 3 | 3 |
| `iceberg_merge`, with Iceberg's writer | 56 | 41 | 1 | 2 | 0 |
| `then_order_by` | 51 | 32 | 3 | 8 | 5 |
| `then_sort_within` | 40 | 34 | 3 | 11 | 12 |

These eight take 45 of the jar's 86 s, and by these shares 28 s of that are in the first column. The goal needs 15 s less, which is about all the rest of these eight. We had suspected the conversions, but they take only 3 s.
Aggregates, windows, sorts and their shuffles on column batches would be needed, and were not built.

### Three small gains

| change | by itself |
| --- | --- |
| A bucket has no dry run if the profile shows that no cold key's whole product exceeds a key's budget. | The stage `estimate` took 0.6 to 0.9 CPU seconds and 0.2 to 0.4 s in each lazy join under a window. It now takes 0.02 s. |
| `ColumnFiller` reads an unsafe row's bytes. | A row of 11 columns took 137, 131 and 137 ns, and now takes 87, 90 and 96. That is 0.2 CPU seconds a statement. After a sort, the row is not in the cache, and the gain is lost in the noise. |
| `FolderBuffers` measures rows a column at a time. | That took 4% of the samples of `then_repartition`, and no longer shows in its profile. Its times were too noisy to show a gain. |

[Even waves](../even-waves.md) has an entry of its own.

The first change trusts the profile, as a lazy join without a condition always has: a key that it misses costs time in one task. Exact counts from the mappers would need tens of thousands of counters from each, and were not built.
In 209 simulated lazy joins under a condition, the load ratio changed in one, from 1.01 to 1.02. We did not count how many of them skipped a dry run.

What is left of evenjoin's own overhead: the upper join's profile in a chain takes 1.2 of 7 to 9 CPU seconds, and the filter that Spark infers from `explode` doubles the profile of `then_explode`, to 1.4 of 5.2.
