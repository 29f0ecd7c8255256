# Benchmarking fairly: how the peers were tuned, and how results are checked

**Decision.** Each engine that we compare with runs under the fastest settings that we could find, experimental ones included.
Every run's answer is checked against a fingerprint that DuckDB computes from the inputs, without making the pairs.

## The settings

A win over a badly configured engine is worth nothing, so we tried each setting that the benchmark harness uses. These are single
runs of the [`uniform`](../workloads/README.md) workload at scale 1, on 8 cores of a busy machine, so only large differences
count. CPU seconds include generating and checking the data.

| | seconds | CPU | result | kept |
| --- | --- | --- | --- | --- |
| Spark, default | 32-34 | 252 | 631 MB | |
| hash join, 8 partitions a core, parallel collector, null keys spread | 37-41 | 287 | 924 MB | |
| ... and the hash join's code generation off | 36 | 274 | | no |
| ... and zstd level 1 | 38 | | 942 MB | no |
| ... and no shuffle checksums, null keys not spread | 28-35 | 224-258 | 878 MB | yes |
| ... and also no Parquet dictionaries | **20** | 162 | 957 MB | yes |
| Comet | 32 | | 863 MB | |
| ... with its experimental native Parquet writer | 19-22 | 172 | 852 MB | yes |
| ... and 2 partitions a core | **16** | 132 | 926 MB | 4 a core, for larger inputs |

- **Our first "tuned" Spark was slower than the default.** Its bottleneck was the writer, never the join. Turning dictionaries off
  gained more than everything else together. It cost nothing on `nightly`: 41 s against 38 s at scale 0.03, and, salted, 27 s
  against 27 s at scale 0.1.
- **By default, Comet hands the rows back to Spark's writer.** Its own writer is marked as not for production. We turn it on all
  the same.
- **Spark with salted keys is given the keys' exact counts for free,** from a DuckDB query that is not timed.
- DuckDB runs through its JDBC driver, so its time includes starting a small JVM and unpacking the library.

## The engines for one machine

Sail, Polars, DataFusion and ClickHouse come as Python packages, and `harness/peers/join.py` runs them. We tuned them, and DuckDB again, on 32 idle
cores with two unlike workloads: `uniform` 2 (narrow rows) and `long-text` 1 (rows of 5 KB). These are single runs in seconds, whose answers
were not checked; the harness checks those of the settings that we kept. A line with dashes changes the nearest line above it that has fewer.

| | `uniform` | `long-text` | kept |
| --- | --- | --- | --- |
| **Sail 0.7**, default (zstd level 3) | 5.5 | 12.8 | |
| - level 1 | 3.6 | 8.8 | yes |
| - - 16 row groups written at once | 3.5 | 6.9 | yes |
| - - - no dictionaries | **3.2** | 6.8 | yes |
| - - - row groups of 131,072 rows | 4.0 | 5.0 | no |
| - - - batches of 32,768 rows | 3.4 | 8.3 | no |
| **Polars 2.2**, streaming, in any order, level 3 | 6.1 | 5.7 | |
| - level 1 | 5.2 | 4.0 | yes |
| - - row groups of 32,768 rows | 5.0 | **2.8** | yes |
| - - row groups of a million rows | 5.8 | over 20 | no |
| - - files of 2 million rows | 4.7 | 4.6 | no |
| **DataFusion 55**, default (level 3, four files) | 6.7 | 13.2 | |
| - level 1, and a file for each core | 5.7 | 3.2 | yes |
| - - no dictionaries | 4.4 | **2.7** | yes |
| - - batches of 32,768 rows | 4.7 | 3.1 | no |
| - - one thread for each file; or smaller row groups and longer queues | 5.9; 6.2 | 2.7; 3.0 | no |
| **ClickHouse 26**, default, with SQL's nulls | 6.9 | 14.2 | |
| - level 1, and no Bloom filters | 6.0 | 8.8 | yes |
| - - `parallel_hash`; or 32 insert threads; or no dictionaries | 5.9 to 6.0 | 9.0 to 9.1 | no |
| - - row groups of 131,072 rows | 6.3 | 13.8 | no |
| **DuckDB 2.0** from Python, a file for each thread, level 3 | 4.5 | 4.6 | |
| - level 1 | 3.7 | 3.6 | yes |
| - - row groups of at most 32 MB | 3.9 | **2.9** | yes |
| - - Parquet version 2; or no Bloom filters | 3.6; 3.7 | 4.7; 3.6 | no |

- **The writer decides, again.** No setting of a join changed anything, and the level of zstd always did.
- **Our earlier figures against DuckDB were too kind to us.** It ran at its default level, 3, while we write at level 1. At level 1 it is a fifth
  faster, and its result 2 to 8% larger. Every peer in this table now runs at level 1.
- **Each peer has one set of settings for all workloads,** as we have. Sail would gain on long values from smaller row groups, but is not the fastest there either way.
- **The grocery tables are written again before a run.** As they come, each is one row group, which DuckDB reads on one core.

## Checking results of 3 billion and of 108 billion rows

Every run's answer is checked, so the check must cost less than the runs. Joining again in DuckDB would cost as much as
benchmarking DuckDB. The true fingerprint comes instead from one aggregation of each table: the sum over all pairs of
`h(left) * g(right)` is the sum over all keys of `(sum h) * (sum g)`. With 31-bit hashes, the sums are exact in 128 bits, and need
no modulus.

A sum of hashes of each column would be cheaper still. We did not build it, because it would accept the right values in the wrong
pairs, which is just the mistake that a writer of tiles can make.

Above 10 billion rows, the heaviest key's rows are counted but not hashed, and the output says so. `--fingerprint-rows` raises
that limit.
