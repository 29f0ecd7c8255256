# The benchmarks of 0.1: every run

This is the full record behind [the benchmarks](../../docs/benchmarks.md), as it stood at the release of 0.1. *Must* is the least
that we had required of a figure beforehand, and *aim* what we hoped for. A worker that is *cut off* is one that the failure detector had excluded.

    harness/run bench nightly --scale 5 --engines evenjoin,floor,duckdb

This generates new tables, runs the engines in turn three times, checks every answer, and prints medians and ranges.
Times are for the whole process, from Parquet in the page cache to zstd Parquet. **Ours include forcing the result to disk; the
peers' do not.** All figures are from an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GB, on Java 17.

Each figure names the commit that was timed. **The final code, `58c2c2b`, was not timed against the peers:** those figures are from
`b8c35c0` and `ad9f21b`, and scheduling, planning and spilling have changed since. On one machine it was timed only
[against `9877ce3`](#the-final-code-on-one-machine), which is later than both, and no difference showed.

## Against the peers

Seconds, as the median (range) of three runs. Full outer joins unless it says otherwise.

| workload | peer | the peer | evenjoin | faster by | must | aim | commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `nightly` 5 | DuckDB 2.0 | 117.6 (117.6-136.3) | 10.1 (9.4-12.1) | **11.7x** | 4x | 10x | `b8c35c0` |
| `nightly` 0.25 | Spark 4.3, tuned | 194.6 (180.0-204.8) | 4.8 (4.1-4.8) | **41x** | 30x | 100x | `ad9f21b` |
| `nightly` 1, left | Spark 4.3, salted by hand | 70.5 (68.8-72.2) | 5.2 (5.2-5.4) | **13.6x** | 8x | 20x | `ad9f21b` |
| `uniform` 15 | Spark 4.3, tuned | 89.5 (87.4-91.6), two runs | 21.4 (21.0-21.7) | **4.2x** | 3x | 6x | `b8c35c0` |
| `uniform` 15 | Comet 1.2 | 56.9 (56.3-63.1) | 21.3 (21.3-22.3) | **2.7x** | 2x | 5x | `ad9f21b` |
| `uniform` 15 | DuckDB 2.0 | 31.7 (29.9-32.3) | 21.3 (21.3-22.3) | **1.49x** | 0.8x | 1.5x | `ad9f21b` |

`three-percent` 1, all 108 billion rows as plain Parquet, takes 7.6 s (7.4-7.7). That is **1.49 times** the 5.1 s (5.0-5.2) of
`uniform` 1; it must be at most 3, and the aim is 1.5 (`b8c35c0`).

Every figure here meets its must; the row [on a cluster](#on-a-cluster) does not. `nightly` 5 meets the aim, and `three-percent`
only just. Some of the margin is chance: on another such machine DuckDB took 107.6 s over `nightly` 5 and Comet 52.3 s over
`uniform` 15, which would make 10.7x and 2.5x. We stopped tuned Spark's third run of `uniform` 15 for lack of time; three earlier
ones took 88.8 s (88.4-94.7).

Our heap was the default of at most 30 GiB, under half of the 2 GiB a core allowed. The peers on Spark had 62 GiB, and Comet as much
again off the heap.

**The peers' settings** are the fastest that we found: see [the journal](../peers.md). They include Comet's experimental
Parquet writer, and the hot keys' exact counts for salted Spark. Our launcher uses an archive of classes, and theirs do not.

**The check** compares the number of rows and a fingerprint of every value with what DuckDB computes from the inputs. For
`three-percent` it counts all rows, but does not hash those of the one giant key.

## Time against skew

![Seconds against the Zipf exponent, for each engine](skew.svg)

    harness/run sweep --scale 0.5 --skews 0,0.5,1,1.5 --repeats 1 --timeout 40 \
        --engines evenjoin,duckdb,spark,spark-tuned,spark-salted,comet

Single runs at `eff38fc`; the figures are in [skew.csv](skew.csv). The result grows from 10 M rows to 53 M. At 1.5, default and tuned
Spark were stopped after 40 s. Tables this small mostly measure start-up, and **DuckDB is faster than we are at every skew**.

## Giant keys

    harness/run giant-keys

Scale 5, seconds, the median (range) of three runs at `ad9f21b`. Each join's first result was verified, and every report compared
with DuckDB's.

| | seconds | against `uniform` 5, which takes 9.5 (9.3-10.4) | wanted |
| --- | --- | --- | --- |
| `attribution` under its time window | 12.0 (11.7-13.2) | 1.26 times | at most 2 |
| `three-percent` with `--packed`: 2.7e12 rows, 135 million stored | 8.8 (8.6-9.7) | 0.92 times | at most 1.5 |
| `three-percent` refused by `--max-output-rows` | 4.4 (4.4-5.0) | | |
| cost per campaign over `three-percent`, by `evenjoin sql` | 9.3 (9.2-10.9) | 0.98 times | at most 1 |
| the same over its packed result | 14.7 (14.2-15.2) | 1.54 times | |

The report's margin is within the noise: it takes as long as the join. So it does on Spark with its default settings and none of
our launcher's help, where it takes 18.2 s (18.2-18.4), and writing the `uniform` join from SQL 18.3 s (17.2-18.7); those answers
were not checked. [The journal](../reports.md) says where the time goes.

## Where we lose: small joins

    harness/run bench composite wide time-sorted placeholder lopsided nested mid-products --engines evenjoin,duckdb --repeats 1

Any join takes us about 4 s, to start Spark and compile our code. At scale 1, DuckDB wins unless the result is large. Single runs at
`b8c35c0`, in seconds; `wide` and `lopsided` are left joins. We have not measured at what size we overtake it on these.

| | `composite` | `wide` | `time-sorted` | `placeholder` | `lopsided` | `nested` | `mid-products` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| result rows | 38 M | 5 M | 54 M | 57 M | 25 M | 44 M | 200 M |
| evenjoin | 5.2 | 5.6 | 5.7 | 4.9 | 5.0 | 6.8 | **4.7** |
| DuckDB | **3.6** | **3.5** | **3.6** | **3.0** | **2.3** | **3.5** | 9.2 |

## Where the time goes

The *floor* only reads the input's bytes, and writes and forces as many bytes as our result has.

| seconds | evenjoin | floor | commit |
| --- | --- | --- | --- |
| `nightly` 5 | 10.1 | 0.9 | `b8c35c0` |
| `uniform` 15 | 21.3 | 2.2 | `ad9f21b` |
| `three-percent` 1 | 7.6 | 0.6 | `b8c35c0` |

So we are 10 to 13 times the floor, and bound by the processor, not the disk. Two runs each at `721ac81`, by their manifests:

| seconds | profile | route | join and write | the rest: start, plan, commit, exit | in all | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| `nightly` 5 | 0.6-0.7 | 2.1-2.2 | 4.1-4.7 | 2.7-3.0 | 9.5-10.6 | 212-237 |
| `uniform` 5 | 0.5-0.8 | 2.1-2.4 | 3.7-4.3 | 2.8-3.0 | 9.2-10.5 | 199-230 |

The skew costs nothing that shows: `nightly` writes 24 times the rows of `uniform` in the same time.

## The result: its size, and reading it back

Each may be at most 1.25 times the peer's. Ours is smaller everywhere. The sizes are from the runs [against the peers](#against-the-peers),
except those marked †, which are from `eff38fc` or `721ac81`.

| MB | evenjoin | Spark | Comet | DuckDB |
| --- | --- | --- | --- | --- |
| `nightly` 5 | 2,978 | | | 37,606 |
| `nightly` 1, left | 576 | 6,842 (salted) | | |
| `nightly` 0.25 | 152 | 804 (tuned) | | |
| `uniform` 15 | 8,839 | 14,952 (tuned) † | 14,227 | 14,170 |
| `uniform` 1 | 599 † | 664 (default) † | | |

`--read-back` times a new process that hashes every value. Single runs at `721ac81`, in seconds; start-up is much of each:

| the result of | written by | read by Spark | read by DuckDB |
| --- | --- | --- | --- |
| `nightly` 0.25, left | evenjoin | 14.1 | 1.2 |
| | Spark, salted | 16.9 | 2.2 |
| | DuckDB | 15.9 | 1.2 |
| `uniform` 1 | evenjoin | 10.9 | 1.2 |
| | Spark, default | 12.8 | 1.1 |

Before `5c0cecf`, Spark took about twice as long over our `nightly` as over its own (8 cores of a busy machine): it packs files into
tasks by their bytes, and our products sat in tiny files of their own.

## On a cluster

    harness/run bench nightly --engines evenjoin,spark-salted,spark-tuned \
        --cluster /data/node --cores 16 --heap 2g --conf spark.executor.memory=2g

Run it on a machine of [the cluster](../../docs/cluster.md), or give `--master` and `--store` for any other. Tables are generated, and results
checked, on that machine.

`nightly` 1, full outer, on 16 one-core machines with HDFS, at `9cd5280`; every answer checked. Their processors differ by up to a
factor of two, and their network uses their cores.

| seconds | three runs, in order | faster by | must | aim |
| --- | --- | --- | --- | --- |
| Spark 4.3, salted by hand | 140.7, 130.0, 128.3 | | | |
| evenjoin | 42.6, 33.2, 34.3 | **3.8x: a miss** | 20x | 50x |

An earlier build on other such machines took 23 to 32 s; we do not know which of the two made the difference. Twenty times would be
under 7 s, and starting the client and its executors takes over 4. Half of an executor's processor time goes to compiling, and its
one task waits for fetches and for HDFS ([the journal](../cluster-startup.md)). Two tasks at once on a core gained nothing;
warming executors up while the driver plans is untried.

On the same machines, executors with a 700 MB heap joined `uniform` 5 in 69 s, with a load ratio of 1.24 (one run, verified).

## On 400 machines

    bin/evenjoin generate nightly --scale 100 --right-rows 2000000000 --out /data --cluster /data/node
    bin/evenjoin join /data/left /data/right --on device_id --how full --out /joined --cluster /data/node
    bin/evenjoin verify /joined --on-workers --cluster /data/node

Workers are virtual machines of one core and 4 GiB, with three copies in HDFS, encryption on, and a driver heap of 8 GiB.
Their processors differ by up to a factor of two, and their network uses their cores. **At 400, some machines always had broken
links to others**, so no run of that size was calm. Each worker has 5 million rows a side. A row's runs on 16 other machines were made at the same time.

![Seconds against workers, at the same rows for each](scaling.svg)

| build | 400 workers, seconds | most cut off at once | load ratio | 16 workers, seconds | rate of a worker, against 16 |
| --- | --- | --- | --- | --- | --- |
| `9b397e3`, on other machines | 183.0, verified | 1 | 1.13 | 60.7 to 72.7, earlier | 36% |
| `031336c` | stopped after 250 | 48 | | | |
| [three trials](../broken-links.md) | 113.0, 198.0, 107.4 | 14 to 21 | 1.19 at most | 52.3 to 58.2 | |
| `d356a6b`, with some logging | 78.6, verified | 3 | 1.10 | 48.9, 49.6, 46.9 | 62% |
| `bf062c2` | 86.3, verified | 7 | 1.07 | 47.6, 44.6, 42.9 | 52% |
| that, with the change of `58c2c2b` | 106.3 | 32 | 1.15 | 44.0, 42.6, 40.6 | 40% |
| the same | **85.5**, verified | 24 | **1.11** | | **50%** |

The result has 308 billion rows. **A worker among 400 reaches about half the rate of one among 16: a miss**, as 60% was wanted and only
the run with 3 workers cut off got there. Before any of these changes (`9877ce3`), 100 workers took 67.2 s and 16 took 57.6 and 66.3.

**Tuned Spark** had not finished on the 400 when we stopped it after 270 s. It had shuffled both tables after 111 s, and logged the end
of no join task. Its settings were those of the harness, tuned on one machine; the broken links hurt it too.

**Other tables** of 2 billion rows a side, on the same 400 (`bf062c2`, one run each, all verified). *Sent* is the bytes that the winning
tasks fetched, over those of a plain hash shuffle; it must be at most 1.5, and `nightly` has 0.97.

| | result rows | seconds | load ratio | sent |
| --- | --- | --- | --- | --- |
| `three-percent`, `--packed` | 3.6e15, of which 3.5 billion stored | 72.0 | 1.33 | 0.97 |
| `three-percent`, left join within a window of 1 s | 44 billion | 161.1 | 1.18 | 1.06 |
| `mid-keys`: 8,000 keys near the bar for hot | 246 billion | 106.8 | 1.12 | 1.21 |

The window is `--where "left.clicked_at BETWEEN right.shown_at AND right.shown_at + INTERVAL 1 SECOND"`.

**A tenth of the workers away.** Between 45 and 63 s into the `nightly` join, with its hot keys split and being joined, 13 workers were cut
off, 14 lost power and 13 were frozen, each for about 80 s. It committed after **169.6 s, against a limit of 232** (twice 86, plus 60), with a
load ratio of 1.27. Then the only coordinator lost power; restarted, it had the result, which **verified**. That is one run, of `bf062c2`
with the change of `58c2c2b`. Under such faults for 60 s, earlier builds had failed outright (`9b397e3`), and taken 491 s against 426 (`60329ad`).

**1,000 workers, but on 125 machines** of eight cores, each with eight one-core executors and one data node (`58c2c2b`):

    --conf spark.executor.cores=1 --conf spark.executor.memory=2150m --conf spark.cores.max=1000 \
        --conf spark.scheduler.minRegisteredResourcesRatio=1

| executors | seconds | load ratio | sent | |
| --- | --- | --- | --- | --- |
| 1,000 | **66.2** | 1.20 | 0.99 | verified; the driver's heap held at most 1.7 GB, and 0.43 GB after a collection |
| 968 | 93.3 | 1.11 | 0.99 | verified; about 25 s of it waiting for the executors of four machines that were not up |

That is faster than any run on 400. It shows that the driver, the plan and a million connections hold. It does not show what 1,000
separate machines would do: none of these was ever cut off, and each executor could borrow a neighbour's idle core.

**Production density.** Four workers with two copies (`58c2c2b`, one run each). `--conf spark.evenjoin.maxBuckets=40` gives them
buckets as large as 400 workers have in production.

| | input rows a worker | seconds | µs a row and worker | |
| --- | --- | --- | --- | --- |
| `nightly` 4 | 26 million | 65.1 | 2.5 | not verified |
| `nightly` 20, in buckets that fit in memory | 130 million | 274.3 | 2.1 | verified |
| `nightly` 20, spilling 8.9 GB | 130 million | **241.5** | **1.9** | verified |

So spilling costs nothing here, where twice the time was allowed: fewer and larger tasks make up for it. On one core, with the same
buckets, it is [1.11 times as slow](../spilling.md). Executors with a 700 MB heap still finish `uniform` 5.

**Sixty jobs** of all six join types on 33 workers, some under a window and some packed: `nightly` 4, and 59 at scale 0.25 (`58c2c2b`, one night each).

    harness/night generate --cluster /data/node      # then: batch NAME, serial NAME, verify NAME

| | seconds | |
| --- | --- | --- |
| one command after another | 1,028.6 | not verified |
| `batch` | **197.7**, **5.2** times as fast (1.5 was wanted) | all 60 verified; load ratios at most 1.53 |
| `batch`, with a worker killed, and the driver after 35 jobs | 140.8, and 94.3 for the other 25 | all 60 verified |

**Not run.**

- 1,000 separate machines. We could not start a cluster of 456, and stayed below that number.
- The reference on one machine at 2 billion rows a side, which had no disk for the tables. Every check above ran DuckDB on the workers.

### A prediction, not a measurement

The runs of `nightly` 4 and of the spilling `nightly` 20 fit **21 s + 1.7 s for each million input rows a core**. That gives 38 s for the
first table, where 16 workers took 43 s. 400 took 86 s: 48 s more than the fit, or 2.3 times as long. One size cannot tell which of the two carries over.
What we saw of the difference (handshakes, compiling, time-outs, the last tasks) mostly does not grow with the rows.

| 60 jobs of 40 x 12 billion rows; 6 hours are wanted | if it is 48 s a job | if it is 2.3 times |
| --- | --- | --- |
| 400 of these one-core machines | 4.8 hours | 9.1 hours |
| 400 machines of four such cores, if cores add up as machines do | 2.1 hours | 2.9 hours |

The fit is to two runs with two copies of each block. An earlier build on other machines took 422 s where this one takes 274, and we do not know
how much of that is the machines.

## The final code on one machine

    harness/run bench nightly --scale 5 --engines evenjoin,baseline --baseline CHECKOUT_OF_9877ce3

Between these two commits, scheduling, planning and spilling changed for the sake of large clusters. They ran in turn, on three new
seeds. Seconds, as the median (range) of three runs. Every answer was checked, `attribution`'s by `evenjoin verify`.

| | `9877ce3` | `58c2c2b` | after over before |
| --- | --- | --- | --- |
| `nightly` 5 | 10.8 (10.6-12.3) | 10.6 (10.0-11.4) | 0.98 |
| `uniform` 5 | 10.3 (9.8-10.9) | 10.5 (9.7-10.6) | 1.02 |
| `three-percent` 1 | 9.3 (8.4-9.7) | 8.5 (8.3-9.0) | 0.91 |
| `attribution` 1, left, under its window | 6.5 (6.1-7.3) | 6.6 (6.2-6.7) | 1.02 |
| `lopsided` 1, left | 4.7 (4.6-5.3) | 4.6 (4.5-5.1) | 0.98 |

**No difference exceeds the noise.** Both commits ran the same number of tasks in every stage and shuffled the same bytes to within 1 MB. Neither
spilled, so the change to spilling is not timed here. Both got faster from one seed to the next, and the older always ran first, which
favours the newer a little.

Both are slower than the figures above, from other such machines: 10.1 s for `nightly`, 9.5 s for `uniform` and 7.6 s for
`three-percent`. We did not separate the machine from the commits before `9877ce3`, nor time `uniform` 1 again, so the narrow
1.49 times of `three-percent` is not confirmed for the final code.

## The baseline

**`ee94164`**, "Add join, explain, verify, demo, report and batch to the command line", is the first commit that does the
whole job: `./evenjoin demo` passes, and every workload verifies at a small scale. Later versions are measured against it.
`nightly` 1 commits there with `EVENJOIN_HEAP=4g`, and its 612,405,877 rows verify.

With that commit checked out in `../baseline`, `--engines evenjoin,baseline` gives:

| seconds | `ee94164` | `b8c35c0` | gain |
| --- | --- | --- | --- |
| `nightly` 1 | 12.9 (12.4-13.0) | 5.2 (5.0-5.2) | 2.5x |
| `uniform` 1 | 13.2 (13.0-13.9) | 5.1 (5.0-5.2) | 2.6x |
| `three-percent` 1 | 17.6 (17.6-18.1) | 7.6 (7.4-7.7) | 2.3x |

## A write from Spark SQL

    harness/run bench nightly --scale 5 --heap 30g --engines evenjoin,evenjoin-sql

`evenjoin-sql` submits the join to a default Spark with the jar and the one setting, and runs it as the first query of its
session. Seconds on 32 idle cores, as the median (range) of three runs (`b53240a` with the warm-up of `eb620e9`). The aim was 1.2 times.

| what is timed | seconds | against the command line |
| --- | --- | --- |
| the command line, whole process | 10.1 (9.9-10.3) | |
| SQL in a session that has started: finding the tables, planning, joining, committing | 14.3 (14.0-14.9) | **1.42 times: a miss** |
| SQL, whole process | 19.6 (19.0-20.2) | **1.94 times: a miss** |

Spark's own start, stop and first query take about 8 s, where the command line takes 3. The rest is in the stages, which the
command line runs with settings that a jar cannot make: the parallel collector, huge pages, directives to the compiler and an
uncompressed shuffle ([the journal](../spark-sql.md)).

## TPC-DS with the extension

With the default settings, two rounds of those queries took 463.0 s with the extension and 459.1 s without: **0.8% more**, where
3% is allowed, and 4.2% more CPU. The 9 runs of 206 that used our operator took 52.0 s against 47.8. That was one run at
`ba5de90` on a busy machine, with the two sessions taking turns:
`_JAVA_OPTIONS='-Xmx16g -Drounds=2' .ci/spark-suites 'TpcdsSuite#byDefault*'`.
