# Why the join is an operator inside Spark, written in Java

**Decision.** evenjoin is one columnar operator inside Spark, in Java, with no native code. Spark schedules, shuffles and reruns
lost work, and HDFS stores. We write the join, the Parquet writer, the placement of tasks and the commit.

## The problem

A distributed join needs a scheduler, a shuffle, a way to rerun lost work, and storage. Writing those ourselves would give full
control. Using an existing engine makes sense only if it can be made fast enough, and Spark's own join is not. So we measured that
before building anything else.

## What was measured

Full outer joins of [the workloads](../workloads/README.md), from Parquet to zstd Parquet, without process start (about 3 s for
Spark) and without fsync. They ran on 2027-01-04, on shared and noisy machines, so trust only the ratios. Single runs, unless a
range is given.

The *prototype* was thrown away afterwards. It sent Java column batches through Spark's shuffle, ran a hash join, and wrote pages
with parquet-java. It had a fixed schema, and no key sampling, splitting of hot keys, spilling, statistics or commit.

One machine, 32 cores:

| workload and scale (result rows) | Spark 4.3, default | Spark 4.3, tuned | Comet 1.2 | DuckDB 2.0 | prototype |
| --- | --- | --- | --- | --- | --- |
| `nightly` 0.25 (143 M) | | 290 s | over 400 s | 6.4 s | 6.8 s |
| `nightly` 1 (612 M) | 64 GB heap full, over 900 s | over 900 s | | 21-24 s | 11-14 s |
| `nightly` 5 (3.3 billion) | | | | 123-133 s, 35 GB | 24-25 s, 4.7 GB |
| `uniform` 5 (137 M) | 55-56 s | 45-53 s | 39 s | 8.5-11 s | 19-25 s cold, 9-10 s warm |
| `three-percent` 1 (108 billion) | | | | | 51 s, the hot key on one core |

*Tuned* Spark prefers the hash join and, for `nightly`, spreads null keys and forces the skew-join rule. With the hot keys known
and salted by hand, Spark did the left join of `nightly` 0.25 in 36 s. Comet ran on Spark 4.1 with its default settings.

Sixteen separate one-core workers, with Spark standalone and HDFS with three replicas:

| workload and scale | Spark 4.3 | prototype |
| --- | --- | --- |
| `uniform` 2 | 52 s, busiest worker 2.17x the average | 37 s |
| `nightly` 0.25, default | executors lost, stopped after 8 minutes | 27 s |
| `nightly` 0.25, full outer codegen off | 175 s, busiest worker 12.4x the average | |
| `uniform` 2, one worker frozen | not done after 560 s | |

## What we learnt

1. **Spark's operators are slow; its runtime is not.** The prototype used the same scheduler and shuffle, and was 40 times faster
   on `nightly` 0.25.
2. **Spreading a hot key is not enough: its Cartesian product must be cheap to write.** Spark joins and writes under 1 M rows a
   second on a core. Writing a tile (some left rows times some right rows) as one row group reached 140 M rows a second at 4,096 x
   256, and 2.9 billion at 8,192 x 4,096.
3. **The JVM is fast enough.** In a warm JVM, the prototype matched DuckDB on data with no skew, although it shuffles through
   disk. But a cold run took twice as long, so [start-up and warm-up](start-up.md) matter as much as any kernel.
4. **Spark's defaults give neither an even load nor a tolerable delay under a fault.** We have to build both.
5. **A compact file can move the skew to the reader.** Spark splits its input by bytes, and took 82 s to read back 612 M rows that
   lay mostly in one small file. So the rows of a file and of a row group must be bounded.

## The options

| option | for | against |
| --- | --- | --- |
| Rewrite the query into salted Spark joins | little code | keeps Spark's row-at-a-time writer: 36 s against 6.8 s |
| Our own cluster runtime (not built) | the most control | a scheduler, shuffle and store that nobody has run in production; analysts would have to leave their SQL |
| Ray with a Rust kernel (not built) | fast kernels | firms with data of this size already run Spark, whose shuffle is proven; native builds for each platform |
| **One columnar operator inside Spark, in Java** (chosen) | the prototype's speed, one portable jar, unchanged SQL | start-up time, and a scheduler that must be steered |
