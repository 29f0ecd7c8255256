# Version 0.2 in summary: speed and faults

These are the figures and audits that the manual of version 0.2 gave. [The benchmarks](../../docs/benchmarks.md) have the current figures.

![Seconds for a whole join: evenjoin 0.2 beside seven other engines](speed-0.2.svg)

## On one machine

    harness/run bench nightly:1 uniform:15 grocery --engines evenjoin,duckdb,sail,polars

These are seconds for the whole process on 32 idle cores, from Parquet in the page cache to zstd Parquet. They are of commit `0abf1abe`, a few small fixes before the release.
Each is the median of three runs or more, or of one or two where it has a †. Our times include forcing the result to disk, and the peers' do not.
The peers have [the fastest settings that we found](../peers.md). Every answer was checked against DuckDB's, but the rows of the heaviest key of `nightly` 15 were only counted.
[The record](benchmarks-0.2.md) has every run, and each goal beside its figure.

### Against the fastest peer

Each [workload](../../workloads/README.md) has about the scale at which the fastest of DuckDB, Sail, Polars, DataFusion and ClickHouse needs 10 s. `grocery` is real data.

| workload and scale | result rows | the fastest peer | its seconds | ours | our speed against it |
| --- | --- | --- | --- | --- | --- |
| `grocery` | 1.1 billion | Polars | 20.6 | 4.9 | 4.20x |
| `nightly` 1 | 607 million | DuckDB | 17.2 | 5.0 | 3.43x |
| `zipf-both` 1 | 404 million | Polars | 14.1 | 5.0 | 2.80x |
| `analysts` 0.5 | 290 million | DuckDB | 11.2 † | 4.7 | 2.39x |
| `three-percent` 0.058 | 367 million | Polars | 8.3 | 3.6 | 2.29x |
| `mid-products` 1.8 | 360 million | Polars | 11.1 † | 4.9 | 2.27x |
| `mid-keys` 0.5 | 379 million | Polars | 10.3 † | 4.5 | 2.26x |
| `attribution` 0.74 | 16 million | DuckDB | 11.2 † | 5.8 | 1.94x |
| `uniform` 15 | 411 million | Sail | 20.7 | 12.1 | 1.72x |
| `placeholder` 6 | 340 million | DuckDB | 10.1 | 6.4 | 1.57x |
| `time-sorted` 4.5 | 241 million | DuckDB | 11.4 † | 7.6 | 1.50x |
| `day-window` 2.3 | 178 million | Polars | 10.6 | 7.2 | 1.48x |
| `composite` 3 | 198 million | DuckDB | 9.8 † | 7.1 | 1.37x |
| `small-groups` 9 | 180 million | Sail | 11.3 | 8.6 | 1.32x |
| `lopsided` 10 | 250 million | Sail | 9.3 | 7.4 | 1.26x |
| `zipf` 8 | 206 million | DuckDB | 10.4 | 8.4 | 1.25x |
| `uuids` 5 | 80 million | Sail | 11.3 | 9.2 | 1.24x |
| `nested` 4 | 175 million | DuckDB | 8.8 | 8.6 | 1.03x |
| `long-text` 6 | 6 million | DataFusion | 12.3 | 12.1 | 1.02x |
| `wide` 6 | 33 million | Sail | 6.8 | 8.5 | **0.81x: we lose** |

The geometric mean is **1.7x**. We lead most where hot keys multiply rows. Without skew, these are all the peers on `uniform` 15:

| | evenjoin | Sail | DuckDB † | Polars † | ClickHouse † | DataFusion † | Comet † | Spark, tuned † |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seconds | **12.1** | 20.7 | 26.7 | 39.2 | 39.7 | 50.7 | 57.4 | 90.9 |
| the result, GB | **7.9** | 14.5 | 14.4 | 17.3 | 13.8 | 14.5 | 14.2 | 15.0 |

### Against version 0.1

The last three columns are our figure divided by 0.1's.

| workload and scale | 0.1, seconds | ours | our speed against it | CPU time | shuffle bytes | result bytes |
| --- | --- | --- | --- | --- | --- | --- |
| `uniform` 15 | 23.1 | 12.1 | 1.92x | 0.51 | 0.55 | 0.90 |
| `nightly` 15 | 22.8 | 12.6 | 1.81x | 0.54 | 0.62 | 0.89 |
| `long-text` 6 | 41.4 † | 12.1 | 3.41x | 0.43 | 0.00 | 1.07 |
| `uuids` 5 | 15.9 † | 9.2 | 1.73x | 0.53 | 0.39 | 0.89 |
| `small-groups` 9 | 12.1 † | 8.6 | 1.41x | 0.62 | 0.63 | 0.94 |
| `grocery` | 4.9 † | 4.9 | 1.00x | 1.04 | 0.84 | 0.95 |
| `day-window` 2.3 | 8.2 † | 7.2 | 1.15x | 0.79 | 0.58 | 1.17 |
| `zipf-both` 1 | 5.7 † | 5.0 | 1.14x | 0.80 | 0.54 | 0.85 |
| a thousand rows | 3.0 | 2.9 | 1.01x | 1.36 |  |  |

The first commit that did the whole job took 13.0 s † for `nightly` 1, where we take 5.0.
[The record of 0.1](benchmarks-0.1.md) has what was not timed again: giant keys, time against skew, and Spark on skewed tables.

### As pipelines write it

In a warm stock Spark with the jar, `INSERT OVERWRITE` of `uniform` 5 into a partition takes 3.2 s †, and 27.3 s † in tuned Spark without it (`383ecf60`).

The figures below are of an earlier build of 0.2, except the `double`'s, and are of one or two runs. Each is a multiple of the time for the bare write of `nightly` 5, which was about 4 s.
[The record](benchmarks-0.2.md#as-pipelines-write-it) has the runs and their commands.

| the write | times the bare write | goal |
| --- | --- | --- |
| one partition of a catalog's table; filters or columns of one side; a broadcast lookup | 1.0 to 1.2 | 1.3 |
| a decimal or a text computed from both sides | 1.6 to 2.0 | 3 |
| a `double` computed from both sides, which makes the result 11 times as large | **8.1** | 3 |
| 25 partitions | **1.7** | 1.3 |
| one partition of a Delta table, and 25 | **1.4** and **2.2** | 1.3 |
| a folder on S3Proxy, on the same machine | **1.7** | 1.3 |

## On clusters

The machines are virtual, with HDFS and encryption on. Their processors differ by a factor of two or more, and their network uses their cores. These runs are of builds shortly before the release.

| 32 machines of four cores, `de784f80` | evenjoin | against | that | our speed against it |
| --- | --- | --- | --- | --- |
| `uniform` 40 | 30.3 s | version 0.1 | 44.1 s | 1.46x |
| | | Spark 4.3, tuned | 81.0 s | 2.7x |
| | | Comet 1.2 | 77.4 s | 2.6x |
| | | only moving its bytes | 23.9 s | 0.79x |
| `nightly` 40 | 32.6 s | version 0.1 | 44.0 s | 1.35x |
| a night of 60 joins of the same tables | 48.8 s | the same without sharing | 161.8 s | 3.3x |

A machine that was killed, frozen or cut off late in a job cost 4 to 10 s. [The runs](cluster-0.2.md) have the ranges, and the goals that these figures miss.

**The full-size job** is a full join of 40 billion clicks to 12 billion impressions on 400 machines. We could have only 250, of two cores, and gave each the same rows:

| `nightly` 1250: 25 billion x 7.5 billion rows | result rows | seconds | core-hours | load ratio |
| --- | --- | --- | --- | --- |
| calm, `6c20bfe7` | 1.9 trillion | **226** | 31 | 1.26 |
| with a tenth of the machines away for a minute, `ac773a0f` | 1.9 trillion | 340 | 47 | 1.39 |

Each is [one run](../full-size.md), and its result was verified.

**The full-size night** of 60 shared jobs costs as much as 18 separate ones. If each is as dear as that join, 400 machines of two cores need about 70 minutes, and **80 such machines** would meet a deadline of six hours.
That is an extrapolation. The disks would decide first: this night's results would take 29 TB at full size, or 86 TB in three copies.

## Where we lose, or missed our goal

- **Small joins.** Any join takes nearly 3 s, to start Spark and compile our code. DuckDB joins a thousand rows in 0.2 s.
- **Wide, long or nested rows.** Sail and DuckDB are faster on `wide`, and `long-text` and `nested` are draws. Six workloads miss our goal of 1.3x, and the mean misses 3.5x.
- **CPU time.** We wanted half of 0.1's on `uniform` and `nightly`, and need slightly more. On `grocery`, where starting is over half of our time, we gained nothing.
- **On clusters** we are 1.35 to 1.46 times as fast as 0.1, where the goal was 1.7. A core among 250 machines had half its rate among 40.
- **From Spark SQL,** a session's first write is slow, because a jar cannot choose the JVM's settings. On an earlier build of 0.2, `nightly` 5 took 15.5 s against 9. At `383ecf60` it took 8.5 s †, without the session's own start, and the next write 3.4 s.
- **TPC-DS and TPC-H** gained little on earlier builds of 0.2. The jar takes one join of theirs, in q72, and so TPC-DS at scale 10 [took 6% less](../leave-it-on.md#scale-10) in one round. The other queries took 1% longer, and TPC-H at scale 5 1% less.
  A second stock Spark [differed from the first](../leave-it-on.md#what-it-costs) by 1% in total, and by as much as the jar in single queries.

## Not measured

Version 0.2 has not run on more than 250 machines, nor at the full 40 x 12 billion rows. [Version 0.1](benchmarks-0.1.md#on-400-machines) ran smaller joins on 400.

## Under faults

These runs are of 0.2.0 and builds before it. Reading the code has since found [many bugs that they missed](../README.md#bugs). Later builds had [shorter checks of every promise](promise-check.md).

[The fault harness](../../harness/README.md#fault-runs) was written from the docs and the command line alone. It records what clients
and readers see while machines are killed, frozen, cut off or lose their disks, and checks that record against each promise. DuckDB
supplies the true results. An audit's scripts did the same where the harness cannot go. A *faulted* job is one during which a fault struck.

| what ran | jobs (faulted) | what it found |
| --- | --- | --- |
| the harness on one machine, nearly all on new seeds | 3,635 (2,581) | No wrong row, loss or hang, and a load ratio of 1.99 at most. One job failed with an error when its only coordinator restarted as Spark started. Three reports over packed results were slower than allowed, one of them without a fault; we do not know why. |
| the harness with the 34 seeds that had ever failed | 729 (482) | Nothing. |
| the harness on separate machines, with power loss; a calm job takes 35 to 147 s | 234 (136) | No wrong row or loss. Three jobs were late; the likely cause is mended. **Two broke promise 5,** and said so: 2.05 in bytes after two of five workers had been cut off, and 2.81 after a power loss of every machine. |
| several clients of a stock Spark 3.5, 4.1 or 4.3, also through Connect and on YARN, into folders, catalog, Delta and Iceberg tables and S3 | 1,331 (785) | No wrong row, loss or hang. Interrupted overwrites on S3 left old and new files together, and a crowded cluster missed the load bound; both are gaps below. |
| batches of statements and shared joins, also on YARN; racing commands on an Iceberg table | 57 batches (84 runs); 177 (153) | Nothing. |
| the full-size job at five eighths of its size, on 250 machines, 25 of which failed; a build shortly before | 1 (1) | [Exact, at a load ratio of 1.4 at most](../full-size.md#the-run). |

[The record](audits-0.2.md#the-release-audit-on-virtual-machines) names the commit of each run. All are builds shortly before the release; after the last pass, only the reader's checks of damaged files changed. Reading the code also found **[three ways to get wrong rows](audits-0.2.md#what-reading-found), which are mended:** the rerun of an interrupted append
that chose its rows by chance, two batches at once on one checkpoint, and a batch that named one folder in two ways. Earlier builds had [their own audits](audits-0.2.md#the-audit-of-shared-joins-as-of-joins-and-packed-ids), and so had [0.1](audits-0.1.md).

The last 6,400 hostile joins on a simulated cluster [reached a load ratio of 1.83 at most](../counted-load.md#the-two-seeds-that-broke-the-bound). Milder versions of earlier worst cases reached 1.49 on real workers.
Three in four of the harness's faults on one machine found a join starting, waiting, or showing no stages.
Only the audit's scripts, which were not kept, tried several clients of one Spark, a failing master, HDFS, catalog or object store under statements, and clocks that all jumped together.
With version 0.1, all 103 TPC-DS queries at scale 1 gave Spark's answers, 101 of them on our operator.
