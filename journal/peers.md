# Benchmarking fairly: how Spark, Comet and DuckDB were tuned, and how results are checked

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

## Checking results of 3 billion and of 108 billion rows

Every run's answer is checked, so the check must cost less than the runs. Joining again in DuckDB would cost as much as
benchmarking DuckDB. The true fingerprint comes instead from one aggregation of each table: the sum over all pairs of
`h(left) * g(right)` is the sum over all keys of `(sum h) * (sum g)`. With 31-bit hashes, the sums are exact in 128 bits, and need
no modulus.

A sum of hashes of each column would be cheaper still. We did not build it, because it would accept the right values in the wrong
pairs, which is just the mistake that a writer of tiles can make.

Above 10 billion rows, the heaviest key's rows are counted but not hashed, and the output says so. `--fingerprint-rows` raises
that limit.
