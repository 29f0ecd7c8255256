# Running the peers fairly

A win over a badly set up peer is worth nothing, so each setting in `harness/.../bench/SparkSettings.java` was tried. These are single runs
on 8 cores of a busy machine, so only large differences count. CPU seconds include generating and checking the data.

| `uniform` 1 | seconds | CPU | result | kept |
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

- **The first "tuned" Spark was slower than the default.** The join was never its bottleneck; the writer was. Turning dictionaries off
  gained more than everything else together, and cost nothing on `nightly` (0.03: 41 s against 38 s; salted, 0.1: 27 s against 27 s).
- **Comet's defaults hand the rows back to Spark's writer.** Its own writer is marked as not for production. We turn it on all the same.
- **Salted Spark is given the keys' exact counts for free**, from a DuckDB query that is not timed.
- DuckDB runs through its JDBC driver, so its time includes starting a small JVM and unpacking the library.

## Checking 3 billion rows, and 108 billion

Every run's answer is checked, so the check must cost less than the runs. Joining again in DuckDB would cost as much as the DuckDB peer. The
true fingerprint comes instead from one aggregation of each table, since a sum over pairs of `h(left) * g(right)` is a sum over keys of
`(sum h) * (sum g)`. With 31-bit hashes the sums are exact in 128 bits, with no modulus. A sum of hashes of each column, tried on paper, is
cheaper still, but would accept the right values in the wrong pairs, which is just the mistake that a tile writer can make.

Above 10 billion rows, the heaviest key's rows are counted but not hashed, and the output says so. `--fingerprint-rows` raises that limit.
