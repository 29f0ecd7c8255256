# Why Spark, and why only the JVM

**The problem.** A distributed join needs a scheduler, a shuffle, a way to rerun lost work, and a store. Writing those
would give full control. Borrowing them only makes sense if the borrowed engine can be made fast enough, and Spark's own
join is not: that had to be measured before anything else was built.

## What was measured

2027-01-04, on shared and noisy machines: read the ratios. Single runs, unless a range is given. Full outer joins of the
tables in `workloads/`, from Parquet to zstd Parquet, without process start (about 3 s for Spark) and without fsync.

The *prototype* was a throwaway: Java column blocks through Spark's shuffle, a hash join, and pages written with
parquet-java. It had no profile, tree join, spill, statistics or commit, and a fixed schema.

One machine, 32 cores:

| workload (result rows) | Spark 4.3, default | Spark 4.3, tuned | Comet 1.2 | DuckDB 2.0 | prototype |
| --- | --- | --- | --- | --- | --- |
| `nightly` 0.25 (143 M) | | 290 s | over 400 s | 6.4 s | 6.8 s |
| `nightly` 1 (612 M) | 64 GB heap full, over 900 s | over 900 s | | 21-24 s | 11-14 s |
| `nightly` 5 (3.3 billion) | | | | 123-133 s, 35 GB | 24-25 s, 4.7 GB |
| `uniform` 5 (137 M) | 55-56 s | 45-53 s | 39 s | 8.5-11 s | 19-25 s cold, 9-10 s warm |
| `three-percent` 1 (108 billion) | | | | | 51 s, the hot key on one core |

*Tuned* prefers the hash join and, for `nightly`, spreads null keys and forces the skew rule. With the hot keys known and
salted by hand, Spark did the left join of `nightly` 0.25 in 36 s. Comet ran on Spark 4.1 with its default settings.

Sixteen separate one-core workers, Spark standalone and HDFS with three copies:

| | Spark 4.3 | prototype |
| --- | --- | --- |
| `uniform` 2 | 52 s, busiest worker 2.17x the average | 37 s |
| `nightly` 0.25, default | executors lost, stopped after 8 minutes | 27 s |
| `nightly` 0.25, full outer codegen off | 175 s, busiest worker 12.4x the average | |
| `uniform` 2, one worker frozen | not done after 560 s | |

## What it taught

1. **Spark's operators are slow; its runtime is not.** The prototype used the same scheduler and shuffle, and was 40
   times faster on `nightly` 0.25.
2. **Spreading a hot key is not enough: its product must be cheap to write.** Spark joins and writes under 1 M rows a
   second on a core. Tiles as row groups wrote 140 M a second at 4,096 x 256, and 2.9 billion at 8,192 x 4,096.
3. **The JVM is enough.** Warm, the prototype matched DuckDB on data with no skew, although it shuffles through disk. But
   a cold run took twice as long, so start-up and warm-up count as much as any kernel ([start-up](start-up.md)).
4. **Spark's defaults keep neither the load promise nor a tolerable delay under a fault.** Both are ours to build.
5. **A compact file can move the skew to the reader.** Spark splits its input by bytes, and took 82 s to read back 612 M
   rows that lay mostly in one small file. Rows per file and per row group must be bounded.

## The options

| option | for | against |
| --- | --- | --- |
| Rewrite the query into salted Spark joins | little code | keeps Spark's row-at-a-time writer: 36 s against 6.8 s |
| Our own cluster runtime (on paper only) | the most control | a scheduler, shuffle and store that nobody has run in production; analysts leave their SQL |
| Ray with a Rust kernel (on paper only) | fast kernels | firms of this size already run Spark, whose shuffle is the proven one; native builds for each platform |
| **One columnar operator inside Spark, in Java** | the prototype's speed, one portable jar, unchanged SQL | start-up, and a scheduler that must be steered |

We chose the last. Spark schedules, shuffles and reruns; HDFS stores. Ours are the join, the writer, the placement and
the commit.
