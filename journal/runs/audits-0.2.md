# The fault audits of 0.2: every run

This is the full record behind [the promises](../../docs/guarantees.md) for the code after 0.1. [The harness](../../harness/README.md)
explains the checks, and [the audits of 0.1](audits-0.1.md) have the earlier runs.

## Differential queries and hostile files

An independent test ran 26,400 queries of the three fuzzers on new seeds, each against that Spark without the extension. Our operator ran in 18,829.
**No intact input gave a wrong row.** One damaged file made the reader hang, and is refused now.

Each cell is `mvn -Dquick test -pl spark -am -Dtest=TEST -Dcases=N -DfirstSeed=S`, with `-Dspark.line` for an older line. In a seed, `LL` is the line: 35 for Spark 3.5.

| commit | lines | `SqlFuzzTest` | `BandFuzzTest` | `ProjectionFuzzTest` | queries |
| --- | --- | --- | --- | --- | --- |
| `de784f80` | all five | 300 from 20LL0000 | 60 from 21LL0000 | 80 from 22LL0000 | 20,000 |
| `ada6aca4` | 3.5, 4.3 | 200 from 23LL0000 | | | 3,200 |
| `ddb938fa` | 3.5, 4.3 | 130 from 24LL0000 | | | 2,080 |
| `35e426e6` | 4.3 | 80 from 25430000 | 30 from 26430000 | | 1,120 |

Scripts that are not kept tried what the fuzzers do not generate, on a stock PySpark. They ran on those commits and between them.

| what | lines | size |
| --- | --- | --- |
| Tables by pyarrow, DuckDB, Polars and fastparquet in their encodings and codecs, with nested columns, values of up to 9 MB, overflowing dictionaries and hexadecimal ids. Results had zstd, Snappy, INT96 or `maxRecordsPerFile`. Spark, DuckDB, Arrow and Polars each compared ours with Spark's. | 3.5, 4.0, 4.3 | 400 writes, 393 of them ours; 40 million rows |
| Dates, hours, decimals and texts as columns, conditions and dynamic partitions, in 17 zones, before 1970 and 1582, with each mode of rebasing | 3.5, 4.0, 4.3 | 1,128 writes, 738 ours |
| Windows with casts and `OR`, as-of joins with repeated ids, and products of many keys under `auto`, on up to 70,000 rows | 3.5, 4.3 | 747 queries, at least 477 ours |
| Differences of 16 types under casts, `div` and other operators | 4.3 | 750 queries |
| 22 sets of odd values as a column, key, partition and as-of group, into folders and Delta | 4.3 | 306 writes, 103 ours |
| `MERGE` into Delta, 84 times; and into Iceberg by `IcebergMergeSuite`, 40 from seed 2300000 | 4.3; 4.1 | 124 statements |
| Those writers' files, damaged, cut or with forged footers, read through SQL | 3.5, 4.3 | over 2,280 files |

`CorruptFilesTest` read 90,000 more (seeds 2001 and 2004), and `HostileInputsTest` ran with seed 2002 at scale 6, without a flaw. So did new seeds of `JoinPropertyTest` (150), `ExactnessTest` and `AsOfTest` (1,500 each) and `RerunFuzzTest` (40).

| difference | now |
| --- | --- |
| On Spark 3.5, a damaged page of raw LZ4 made a task **spin for ever**, in a stream of Parquet 1.13. | Mended: `DecompressorTest`. |
| `(a.ts - b.ts) div INTERVAL 1 HOUR` in an `ON` clause failed the planning, under `auto` too. | Mended: `windows.test`. |
| Under a limit, a forced join read to its end a join below it, whose condition failed on rows that Spark never reaches (20430174). | Mended: `errors-after-spark-stops.test`. |
| A valid file was called corrupt, or its query faulty, for a date before 1582 under Spark 3.5's defaults, or for a column of another type. | Mended: `CommittedJoinTest`. |
| We failed in a join that Spark drops (23350086), stops reading (once on 4.2), or skips beside an empty side (once in a script). | [Stated limits](../errors-in-conditions.md#where-spark-may-still-finish-and-we-fail). |
| Two damaged files without checksums gave other values, where Spark and Arrow refuse them. One had a run of levels longer than its page. In the other, a forged offset led into the next column. | Mended: `UncheckedPagesTest`. Such a run is refused, and a file whose column chunks overlap is left to Spark's reader. Neither check struck any of 236 intact files by five other writers. |
| Spark lost the rows with `-0.0` under `d >= 0` (23430090). Without `spark.sql.parquet.filterPushdown` it gives our rows. | Spark's fault. |
| In a Delta partition, Spark's writer turns the least timestamp into another. Ours keeps it. | Spark's fault. |
| Spark's reader could not read 31 inputs that ours did. Our rows were Spark's on a plain copy. | Spark's limit. |
| We finished where Spark failed in a filter that it had moved (22350036). The fuzzer allows that, but missed it inside Spark 3.5's wrapped error. | The fuzzer is mended. |
| The fuzzer reported a hidden error (24430057). Without ANSI mode it had put a value in place of a division that gives null, and no error. | The fuzzer's fault, [since mended](../bug-r13-resource-profiles-and-reruns.md). Spark gives our rows whatever stands for the real error. |

`CorruptFilesTest` does not compile with Parquet 1.13, which is why CI had missed the hang. A copy that does read 30,000 files after the mend, and flagged seven. Arrow reads five as we do, and two had a flipped bit in a page without a checksum.

**Seeds that had failed.** 8100027 and 8100201, with their old generator, still fail where Spark stops early. 77109 passes, as do 20430174 and 22350036 after their mends. The climbs of `WorstLoadTest` from 1000004, 1000263, 1000415,
1000468, 1000639 and 1000725 end at 1.71 at most; a climb follows the ratios, so it may now go elsewhere. The other failures of the past have no recorded seed.

## The audit of the release

An independent audit read what was new, and wrote clients for what the harness does not reach. The mends came with that audit. Another ran the harness on virtual machines.

### What reading found

Each was first seen to happen, and now has a test.

| what happened | mended in |
| --- | --- |
| **An interrupted append was doubled by its rerun,** if a random UDF chose its rows, or if it had a UDF and sums of doubles in a struct: 60 rows where 30 were right. [The rule](../rerun-or-next-load.md#the-comparison) now assumes chance wherever it cannot be ruled out. | `088d1de2` |
| **Two batches at once on one checkpoint both appended** (seed 200201). The checkpoint now has [a lock](../statements-in-a-batch.md#two-runs-at-once). | `0d44eba2` |
| **A statement that read a table through a link did not wait for the line that filled it,** and counted 1 row of 201. | `9b39050c` |
| Appends of one batch to a table on S3 discarded each other's uploads, and one failed with `COMMIT_UNKNOWN`. They now take turns. | `8fc6132f` |

Two more were only read: a rerun whose `IN` list had another order counted as another statement, and a join of another type as the same one. They are mended and tested too.

One test changed its meaning. The next run of a UDF that selects other rows used to add them, and now asks, since nothing tells a lookup from a random function.

### Clients outside the harness

These scripts are not kept. Three to five clients sent random statements to one stock Spark with the jar, on three executors of one core, and a fault came every 10 to 20 s. The statements had all six join types and as-of joins,
with no condition, a window or an unbounded one. They wrote new folders, raced to append to and overwrite folders, partitions and tables, merged, or fed an aggregate or Spark's own writer. Each row carried its statement's number.
A reader polled the results that promise all or nothing, and every result was read at the end. The checks were:

- each statement's rows are DuckDB's, by count and checksum, or absent;
- those of a statement that succeeded are there until an overwrite replaces them, and those of one that failed are not;
- a table has the rows of one overwrite at most, and not of one that ended before another began;
- every statement ends within five minutes of the last fault.

| code | seed | Spark | results in | faults besides killed executors | statements (faulted) | failed |
| --- | --- | --- | --- | --- | --- | --- |
| `0d44eba2`; the first two, just before its rebase | 200101 | 4.3, Connect | a local disk, Delta | workers, the master, all executors | 24 (24) | 1 |
| | 200102 | 4.3 | S3, Delta | the store is down, refuses requests, or loses replies | 55 (53) | 5 |
| | 200104 | 4.3, Connect, `auto` | a local disk | frozen executors; clocks jump by up to two days | 155 (70) | 7 |
| | 200105 | 3.5, YARN | HDFS, Delta, Iceberg | workers, frozen executors, the name node, the catalog | 77 (55) | 13 |
| | 200106 | 4.3, Connect | a local disk | clocks go back by hours, and stay there | 41 (26) | 0 |
| | 200107 | 4.1, the plugin | HDFS, Delta, Iceberg | workers, the master, frozen executors and name node, the catalog | 124 (78) | 15 |
| | 200108 | 4.3 | S3, Delta | as in 200102 | 135 (70) | 18 |
| | 200109 | 3.5, the plugin, `auto` | a local disk, Delta, Iceberg | workers, the master, frozen executors, all executors | 174 (83) | 9 |
| `8fc6132f` | 200401 | 4.3, Connect | a local disk, Delta | workers, the master, frozen executors, clocks | 144 (97) | 6 |
| | 200403 | 3.5, YARN | HDFS, Delta, Iceberg | as in 200105 | 70 (48) | 5 |
| | 200404 | 4.1, the plugin, `auto` | HDFS, Delta, Iceberg | as in 200107 | 76 (64) | 7 |
| | 200405 | 4.3 | S3, Delta | as in 200102 | 76 (49) | 2 |
| `35e426e6` | 200501 | 4.3, Connect | a local disk, Delta | workers, the master, frozen executors | 180 (68) | 6 |

Every failure was an error: the loser of a race, a catalog or a name node that was down, or `COMMIT_UNKNOWN` on S3. No lost executor, worker or master failed a statement. On S3, 22 appends ended with that code, and were run again unless all their rows were there.
All but one then ended exact; the script gave that one up, after an error in its own read.

**Two checks failed,** both in seed 200108: a plain folder on S3 held the rows of a finished overwrite, and of one or two that had ended with `COMMIT_UNKNOWN` and were not run again. [The docs](../../docs/guarantees.md#what-a-reader-sees) allow that. The later run had no such overwrites.

**The load bound** was missed five times in seed 200101, by up to 3.0, each time with its warning: five clients kept all three cores busy, so the cap was lifted. With `placementWaitSeconds=60`, seed 200104 had no warning, but its slowest statement took 141 s.
In seeds 200106, 200109, 200401 and 200501, the highest ratio of 107 results was 1.64.

Two runs do not count. Seed 200103 shared its name node's address with another cluster, and the first run of 200107 ended with a mistake of the script's. Neither had flagged anything.

**Batches** had ten random lines: appends, overwrites, new tables, plain joins, and statements that read an earlier one's table. About half of them shared a join. Each batch was run until it succeeded, and DuckDB then checked every table. All were exact.

| code | seed | where | faults | batches | faulted runs | highest load ratio |
| --- | --- | --- | --- | --- | --- | --- |
| just before `0d44eba2` | 200202 | embedded, a local disk | the driver is killed, mostly while files move; a second batch at once | 12 | 18 | |
| `0d44eba2` | 200203 | our cluster | killed drivers, workers and coordinators; a second batch; a driver that sleeps until its lock is taken | 9 | 12 | 1.23 |
| | 200204 | YARN | killed drivers, executors, workers and name nodes; a sleeping driver | 7 | 8 | 1.52 |
| just before `8fc6132f` | 200205 | embedded, a local disk | as in 200202, and SIGTERM | 12 | 26 | |
| `8fc6132f` | 200402 | our cluster | as in 200203, but for coordinators | 7 | 7 | 1.97 |
| `35e426e6` | 200502 | embedded, a local disk | killed drivers; a second batch | 7 | 8 | |
| | 200503 | our cluster | coordinators, SIGTERM | 3 | 5 | 1.80 |

**Partitions of an Iceberg table** were overwritten by four commands at once, while commands were killed in their commit and the catalog was locked: 103 jobs (89 faulted) at `0d44eba2`, and 74 (64) at `8fc6132f`, with the seeds 200301 and 200406.
Each of the 71 snapshots, as PyIceberg lists it, changed one partition to a whole result.

## The release audit on virtual machines

An independent audit ran the harness on virtual machines for 75 minutes, with its checks and limits unchanged. **No row was wrong, no result was lost, and no reader saw part of one.**
Two defects were mended. Promise 5 was broken twice, and [those and two other findings are open](#what-was-flagged). `ada6aca4` ran with [the mend of the compiler's priority](../broken-links.md#the-compilers-low-priority-did-harm).

**Within one machine.** Fourteen machines of 8 cores each had one or two runs at a time, for a fixed time. The options were those of [the harness's README](../../harness/README.md#fault-runs): every scenario, table and sink,
three coordinators, ten workers, Hive's catalog, S3Proxy, and Iceberg on Spark 4.1.

| commit | seeds | runs | joins (faulted) | statements (faulted) | highest load ratio |
| --- | --- | --- | --- | --- | --- |
| `3fd57b55` | from 775001; 771004, 771006 and 771119 again, in part | 21 | 634 (453) | 167 (110) | 1.75 |
| `ada6aca4` | from 772001 | 23 | 615 (416) | 160 (106) | 1.64 |
| `29706d42` | from 771001 | 27 | 1,602 (1,193) | 457 (303) | 1.99 |
| `29706d42` | the 34 that had ever been flagged; most of those before 0.1 for 12 episodes. None was flagged now. | 34 | 649 (420) | 80 (62) | under 1.99 |

About three in four of the faults found a join still starting, waiting for its turn, or showing no stages. 555 of the faulted joins were racing overwrites.

**On separate machines.** Each cluster had five one-core workers, one or three coordinators, and a client that ran `faults watch --tables HEX --clients 1`. A fault came about every 100 s:
one or two workers or a coordinator lost power with their unforced writes, or were killed, frozen or cut off. Three times, all machines lost power. The hosts differ in speed, and their network uses their cores.

| commit | seeds | `--scale` | calm seconds | jobs (faulted) | of those, neither refused nor repeats (met a power loss) | slowest that had to survive, s |
| --- | --- | --- | --- | --- | --- | --- |
| `ada6aca4` | 774001, 774002, 774004 to 774006 | 100 | 45 to 147; 16 of 19 over 60 | 73 (40) | 35 (23) | 213, against 145 when calm |
| `29706d42` | 773001 to 773007 | 64 | 35 to 123; 8 of 22 over 60 | 161 (96) | 74 (44) | 231, against about 60 |

So fewer than the 109 took a minute when calm: about half. 77 results were read back exactly after a later power loss, 18 of them after one of all machines, 11 s or more after their commit.
Apart from the two below, the highest load ratio was 1.97. In the first minutes of seeds 773001 to 773007, links were capped at 100 Mbit/s; those jobs count as neither calm nor faulted.

### What was flagged

- **Joins took 169, 222 and 231 s, where 131 to 138 were allowed** (773003, 773007). The shuffle's threads [starved the JIT compiler](../broken-links.md#the-compilers-low-priority-did-harm) in calm jobs, which `a6fbc082` mends. These jobs' long waits for fetches fit that cause, but we did not profile them.
- **A batch that got SIGTERM gave no error** for jobs that it had not started (771009). `ec5af163` mends that, with `InterruptedBatchTest`.
- **Open: a load ratio of 2.05 in bytes, and 1.91 in rows** (774005). Two workers were cut from their peers until the join stage. One of the other three then had a single task of that stage, which a speculative attempt won.
  The average is over those three, and the busiest worker was one that had come back. The job warned of it.
- **Open: a load ratio of 2.81** (773002), in a job that outlived a power loss of every machine, so that no worker was up throughout. It warned too.
- **Open: a job failed although its only coordinator was back in time** (771004). The kill came while Spark started, and Spark stopped before it had an application. That gave `JOB_FAILED` after 66 s. The rerun was right.
- **Open: three reports over a packed result were a minute late,** with right answers: 87 s where 76 were allowed (771006), just over 70 where 70 were (771119), and 94 s without a fault (412).
  We did not find the cause. Neither the first two seeds' replays nor 25 calm reports showed it again.
- **False alarms:** 19 winners of racing overwrites were "never read back". The checker ignores a read within 2 s of the next overwrite's commit, which fast machines reach sooner. Each of those reads had the right rows.
- **Machines that were taken from us.** Over a dozen vanished, so several runs end early or are missing, and the last result of a few was never read. In seed 774001, one of three coordinators vanished
  just before a second lost power. The cluster [waited, as documented](../../docs/cluster.md#when-machines-fail), and jobs and reads failed explicitly until the first was replaced with an empty disk. The last result was then read back exactly.
  That seed had no calm job, so its limit on delay means nothing. One of its batches met three faults in a row, and was still advancing when the harness ended it after 300 s.

**Not tried:** separate machines on `3fd57b55`, faults of their client, workers of several cores there, and faults aimed at their commit.

## The audit of shared joins, as-of joins and packed ids

An independent audit ran it for 40 minutes on one machine of 32 cores, beside the whole CI. The harness's checks and limits are unchanged.
**No row was wrong, no result was lost, and nothing hung.** The 183 joins (111 faulted) and 43 statements (29 faulted, 14 by a killed driver) raised three flags. One is mended.

Each row is `harness/run faults COMMAND --seed N`, with three workers unless it says otherwise. Runs went on for a fixed time. The tables `HEX` and the scenario `SHARING` are new; the harness has them from `6bc0f40b`.
The engine of `3c60a2e1` differs from that of `c4e74eda` only by the mend.

| engine | command | seed | options | jobs (faulted) | highest load ratio | flagged |
| --- | --- | --- | --- | --- | --- | --- |
| `c4e74eda` | `run` | 91007 | as below, again after the mend | 13 (9) | 1.53 | |
| | `run` | 91012 | `--tables HEX --scenarios DRIVER,SHARING,COORDINATOR` | 23 (10) | 1.07 | |
| | `sql` | 91013 | `--as-of --sides TABLES --no-control --scenarios LOST_EXECUTORS,SHRINKING --sinks WRITE,NEW_PARTITION` | 6 (6) | 1.17 | |
| `3c60a2e1` | `run` | 91007 | `--tables HEX --scenarios AS_OF,SHARING --episodes 5` | 15 (9) | 1.63 | `EXPLICIT_FAILURE` |
| | `run` | 91008 | `--coordinators 3 --tables TEXT` | 40 (28) | 1.60 | |
| | `run` | 91010 | `--tables SMALL`; 13 joins were broadcast | 33 (20) | 1.51 | |
| | `sql` | 91009 | `--auto --computed --tables HEX --no-control --scenarios LOST_EXECUTORS,SHRINKING,KILLED_DRIVER --sinks WRITE,APPEND,NEW_PARTITION,REPLACE_PARTITIONS,DELTA_TABLE` | 14 (10) | 1.27 | |
| `5889037f` | `run` | 91001 | `--coordinators 3 --workers 5 --tables TEXT`; stopped by hand in its second episode, to free memory | 3 (0) | 1.41 | `EVEN_LOAD` |
| | `sql` | 91002 | `--auto --computed --tables TEXT --no-control` | 4 (3) | | |
| | `run` | 91003 | `--tables HEX --scenarios SHARING,SHARING,SHARING,AS_OF` | 13 (7) | 1.07 | `SURVIVES_MINORITY` |
| | `run` | 91004 | `--clients 3 --scenarios OVERWRITE_RACE,OVERWRITE_RACE,MAJORITY` | 27 (16) | 1.25 | |
| | `sql` | 91005 | `--scenarios KILLED_DRIVER --computed` | 19 (10) | 1.41 | |
| | `run` | 91006 | `--workers 7 --tables SMALL --scenarios HIDDEN_INPUT,MINORITY,SHARING,DRIVER` | 16 (12) | 1.43 | |

The slowest join that had to survive took 71 s, against 7 to 9 s when calm. Of the 111 faulted joins, 85 had shown no stage when the fault came: they were starting or waiting for their turn, or were
batches or programs, which show none. During seeds 91001 to 91003 the machine was out of memory, at a load average of up to 680. So their calm times, and with them their limit on delay, mean nothing.

### The three flags

- **A dropped batch failed to submit itself again** (91007, mended in `c4e74eda`). Its driver heard nothing for 42 s, so the master dropped it. The old `SparkContext` was still stopping, and Spark handed it out again:
  "Cannot call methods on a stopped SparkContext". The jobs then said `not started`, with no error. The exit code was 4, and a rerun committed. `join` starts Spark by the same code.
  Now a new application waits for the old one to stop, and jobs that are left get `JOB_FAILED`. `DroppedBatchTest` failed with that same message before the mend. In the seed's second run the batch was dropped again, and committed.
- **A report listed eight workers for five machines** (91001, [mended since](../rising-cap.md#a-machine-is-one-worker)). Executors were replaced during the job, after some of their tasks had counted, and the load is kept by executor.
  Such a machine's load is thus split, and may be understated. By host, from Spark's event log, the ratio was at most 1.41.
- **A job without an injected fault failed while it started** (91003), with `JOB_FAILED`, "Future timed out after [30 seconds]". The machine was out of memory; we did not find which call it was. A rerun committed.
  The 30 s are our `spark.network.timeout`, which also limits the driver's calls to itself. A command now tries its start and its planning again after such a time-out, ten times in all (`SlowStartTest`, which injects one; we did not starve a machine).

### Attacks from outside

These scripts are not kept.

| attack | against | size | differences |
| --- | --- | --- | --- |
| Batches of 30 random jobs: all types, with their own windows, filters and columns, six of them as-of joins with ties, nulls and duplicates. Keys and values were hexadecimal, of 7 to 66 characters, in formats that change within a file, with capitals, other characters, empty strings and nulls. | DuckDB | 14 batches; 284 of the 420 jobs shared a join. Twelve ran on three workers, and in 11 an executor was killed or frozen once files were being written. | none |
| `row_number`, `max_by` and the like over inequalities, and windows in 23 spellings; with NaN, a change of the clocks, and ANSI mode on and off | stock Spark | 600 queries, of which 246 became as-of joins and 299 were written | none |
| The same over 300,000 rows, of which a few repeat an id | stock Spark | 50 writes, 33 of them ours | none |

One more batch ran but was not compared: its keys made a product that DuckDB's check could not hold. The harness's plain keys do reach `HexPacker`, but only where a batch happens to have one shape.

### The tests that changed

The audit also read each change to an existing test or check from `54db7880` to `56a4889a`. None hides a wrong row. These ask less than they did, or than they seem to:

- On Spark 3.5 only, `SqlFuzzTest` lets Spark refuse one query in 15 and not 20, two assertions of `WriteTest` are skipped, and Delta is tested in the JVM's time zone. Before 4.3, a golden file may agree with that Spark instead of the record.
- `BandFuzzTest` gives three in four of its aggregates a plain band, so fewer meet an unusual window. Before, none took the aggregated path.
- `InterruptedAppendTest` expects a rerun with a UDF to complete the first run. That is a new promise, and is checked as strictly.
- Under `--auto`, the harness excuses Spark's "indeterminate" error in a join that stayed Spark's, without a control, and asks only that some join of the run be ours.
- `YarnFaultsIT` failed at first, and then got other timing and a name node that avoids stale data nodes, which is not HDFS's default. Its first form was not kept, so the two could not be compared.
  It did not assert that its kill came before the commit. Now it does, and HDFS has its defaults. The test had cut YARN's wait for a driver to 30 s, while a node manager waits 60 s for a frozen data node
  when it fetches the new driver's files. That wait is back at its default too.

`SharingTest` once took 390 s, and not 10, at a load average of 300. The other tests of that run were as slow: `PackedTest` took 200 s, and not 4. We read the batch's queue, its regrouping and its waits, and found
none that could be endless.

**Not tried:** separate machines, YARN, object stores, `MERGE`, a Hive metastore, older lines of Spark, and the controls of `--auto` and as-of statements. Scan tasks by host were only run, not aimed at.

## Iceberg, S3 and killed drivers

These are no audit: we ran them while making [the new rules for reruns](../rerun-or-next-load.md), each once, on one busy machine. Each is `harness/run faults sql --seed N`. All 16 checks held in each.

| seed | options | statements (faulted) | drivers killed | highest load ratio |
| --- | --- | --- | --- | --- |
| 160101 | `--episodes 6 --no-control --sinks ICEBERG_TABLE,ICEBERG_APPEND --scenarios LOST_EXECUTORS,KILLED_DRIVER,ALL_EXECUTORS`, on Spark 4.1.4 | 8 (6) | 2 | 1.33 |
| 160201 | `--episodes 6 --no-control --sinks S3_APPEND --scenarios LOST_EXECUTORS,KILLED_DRIVER --s3 DIR` | 9 (6) | 3 | 1.38 |
| 160301 | `--episodes 10 --scenarios KILLED_DRIVER --computed` | 20 (10) | 10 | 1.28 |

Every killed driver left fewer than all rows, so every statement was run again or followed by another. None of these statements has a UDF or the clock, so none compared its rows; `InterruptedAppendTest` does that.

## The first runs of the wider harness

These are no audit: we ran them while making the fixes, each once, on one machine at a load average of 20 to 100. The harness now keeps what the next section's variants and scripts did.
Each row is `harness/run faults COMMAND --seed N`. The first three ran on a build shortly before `dc5de21`, the next two on `5a07a9d`, and the last two shortly before `bf7da75`.

| command | seed | options | jobs (faulted) | broadcast | highest load ratio | flagged |
| --- | --- | --- | --- | --- | --- | --- |
| `sql` | 81001 | `--scenarios KILLED_DRIVER --computed --tables TEXT --sides TABLES,DISTINCT --episodes 8` | 16 (8) | 0 | 1.38 | `EXACT`: **all four reruns of an append doubled rows** |
| `sql` | 73006 | `--auto --tables TEXT --no-control --episodes 14`, and its options below | 14 (14) | 0 | 1.16 | |
| `run` | 81002 | `--tables SMALL --scenarios MINORITY,STAGGERED,DRIVER,SLOW_WORKERS,MINORITY --episodes 11` | 27 (17) | 13 | 1.65 | |
| `sql` | 81001 | as above, after [the fix](../appends-and-readers.md#an-append-whose-driver-dies) | 16 (8) | 0 | 1.50 | |
| `sql` | 81003 | `--tables SMALL --no-control --scenarios KILLED_DRIVER,LOST_EXECUTORS,SHRINKING --sides TABLES --sinks UPDATE,APPEND,REPLACE_TABLE,WRITE --episodes 10` | 13 (10) | 5 | 1.23 | |
| `sql` | 81004 | `--hive JARS --computed --scenarios KILLED_DRIVER --sides TABLES,MAX_BY --episodes 10` | 20 (10) | 0 | 1.44 | |
| `sql` | 81005 | `--auto --computed --tables TEXT --no-control --scenarios LOST_EXECUTORS,SHRINKING,KILLED_DRIVER,ALL_EXECUTORS --sides TABLES,ROW_NUMBER,DROP_DUPLICATES,LAG,SUMMED --sinks WRITE,APPEND,NEW_PARTITION,REPLACE_PARTITIONS,SLOW_EXPRESSION,DELTA_TABLE --episodes 11` | 14 (11) | 0 | 1.46 | |

One statement of seed 73006 failed, as the docs allow: `lag` over ties under Spark's own write. `TEXT` does get dictionaries: a full join's shuffle has 11.8 MB, and 18.7 with batches of the usual size.

The fuzzers ran on new seeds too. Of 4,800 queries of `SqlFuzzTest` (from seeds 8100000 and 8300000), two [failed where Spark stops reading early](../errors-in-conditions.md#where-spark-may-still-finish-and-we-fail).
Of 3,590 of `ProjectionFuzzTest` (from 8200000 and 8400000), one computed the key of a lookup in an empty table and failed on it, which is mended. No row was wrong.

## The audit of the new shuffle, writer and placement

An independent audit ran it on one machine of 32 cores, up to eleven runs at once, at a load average of up to 66. The limits are unchanged.
The last pass was at `6abe6c6`. After it, `dbcfa05` changed the choice of an encoding and `178a6a5` the skipping of a table format's row groups. A second audit then made one short run at `178a6a5`,
`faults run --seed 61877 --workers 3 --episodes 3 --scenarios MINORITY,DRIVER`: 9 joins, 4 of them faulted, and no violation. It was not aimed at those two changes.

| commit | joins (faulted) | statements (faulted) | writes with a killed driver | violations |
| --- | --- | --- | --- | --- |
| `6abe6c6` | 121 (85) | 90 (79) | 22 | [`NOT_REPEATABLE` for deduplicated sides](#a-join-that-is-taken-after-sparks-shuffle), which is not mended |
| `30cafe9` | | | 36 | none |
| `9a7e89b` | 37 (26) | 10 (10) | 38 | [a table's old rows were not put back](#a-killed-driver), which `30cafe9` mends |

All 16 of the harness's checks were applied to each history. No finished result had a wrong row. At `6abe6c6` the highest load ratio was 1.60 in rows and 1.62 in bytes,
and the slowest join that had to survive took 61 s, against about 20 s when calm. About two in three of the faults found a join still starting or waiting for its turn.

The harness's tables have no text but the key, and no small side, so they reach neither dictionary ids nor the broadcast join. Runs with a *variant* used a copy of
the harness that is not kept. It had the same checks and schedules, `spark.evenjoin.batchRows=256`, and at `6abe6c6` no control, so that none could excuse a failure.

- *Text* adds three columns of text, with nulls, empty strings and rare values. A trial join's shuffle fell from 29 MB to 10 at that setting, so ids were in use.
- *Small* has those columns and 300 impressions. Of seed 73002's 37 joins, 13 were broadcast. For statements this was not recorded.
- *Computed* adds columns of one side, of both, and with `random()`; in seed 73004 also a lookup in a broadcast table and a filter on both sides. Seed 71003 had no random column.
- *Slow* adds a listener that sleeps 300 ms after each task. The slowest such statement took 99 s; its write started over.

Each row is `harness/run faults COMMAND --seed N` with three workers unless it says otherwise. Runs on new seeds went on for a fixed time. Seeds 2401 and 2402 had [their earlier options](../statements-under-faults.md#the-runs).

| commit | command | seed | variant | options | jobs (faulted) | flagged |
| --- | --- | --- | --- | --- | --- | --- |
| `6abe6c6` | `run` | 73001 | | `--workers 5` | 40 (28) | |
| | `run` | 73002 | small | `--scenarios MINORITY,MINORITY,STAGGERED,DRIVER,SLOW_WORKERS,BLACKOUT` | 37 (23) | |
| | `run` | 73003 | text | `--scenarios MINORITY,SECOND_ROUND,STRAGGLER,DRIVER,FULL_DISK,HUNG_DISK` | 44 (34) | |
| | `sql` | 2401 | | all 8 episodes | 8 (8) | |
| | `sql` | 2402 | | all 6 episodes | 7 (6) | |
| | `sql` | 73004 | text, computed, slow | `--scenarios LOST_EXECUTORS,SHRINKING,ALL_EXECUTORS --sides TABLES,LAG --sinks WRITE,NEW_PARTITION,DELTA_TABLE` | 15 (15) | |
| | `sql` | 73005 | small, computed | `--scenarios LOST_EXECUTORS,SHRINKING,ALL_EXECUTORS,DECOMMISSIONING --sides TABLES --sinks WRITE,NEW_PARTITION,DELTA_TABLE` | 21 (21) | |
| | `sql` | 73006 | text, `mode=auto`, `minPairs=100000` | `--scenarios LOST_EXECUTORS,SHRINKING --sides ROW_NUMBER,DROP_DUPLICATES,MAX_BY,LAG,DISTINCT --sinks SLOW_EXPRESSION,WRITE,INSERT_OVERWRITE` | 22 (22) | `NO_WORSE`, `TAKEN_OVER`, `ALL_OR_NOTHING` |
| | `sql` | 73007 | | `--scenarios INSERT_OVERWRITES,CHANGING_INPUT,SQL_COMMAND,PARTITIONED_OVERWRITES,EXCLUSION,DYNAMIC_ALLOCATION` | 17 (7) | |
| `9a7e89b` | `run` | 71001 | small | `--workers 5 --scenarios MINORITY,STAGGERED,DRIVER,MINORITY` | 18 (12) | `EXACT`, `ALL_OR_NOTHING` |
| | `run` | 71002 | text | `--scenarios MINORITY,SECOND_ROUND,STAGGERED` | 19 (14) | `EXACT`, `ALL_OR_NOTHING` |
| | `sql` | 2401 | | the first 6 episodes | 6 (6) | |
| | `sql` | 71003 | text, computed, slow | `--scenarios LOST_EXECUTORS,SHRINKING --sides TABLES --sinks WRITE,NEW_PARTITION,DELTA_TABLE` | 4 (4) | |

The flags of seeds 71001 and 71002 were the variant's mistake: it expected a partition column before a new column, and a reader gets it last. With the columns in that order, DuckDB's hashes equal the recorded ones.

### A join that is taken after Spark's shuffle

The harness sets `mode=always`. Under `auto`, the default, a side with a union cannot be sampled, so its join is taken only once Spark has shuffled it. By then the side can no longer be
[made to repeat](../repeatable-sides.md#making-a-difference-rarer), and the write is Spark's, which cannot start over. Seed 73006 had 14 such statements, all with ties between rows that differ.
**Seven failed with `NOT_REPEATABLE`** after a kill: four over `dropDuplicates`, and one each over `max_by`, `row_number` and `lag`. The docs had said that the first three nearly always come out the same.

A stock Spark fails there too, though not always. We ran three of those seven twice without the jar, under the same fault: three runs failed ("indeterminate output"), and three finished.
So few runs do not tell which fails more often.

The seed's other flags are of what the docs allow under `auto`. Four joins stayed Spark's, and one of them failed with Spark's error. A reader saw part of one write of Spark's, whose plan said "not atomic".

### A killed driver

A script killed the driver of a write from Spark SQL, on a local disk, while it wrote files or at its commit; from `30cafe9` on, just before or after a chosen rename. It read the table,
ran the statement again, and compared the rows with DuckDB's. The seeds were 72001 to 72005. The writes were appends to flat and partitioned tables; overwrites of a table, of one partition, of many, and of
the statement's own input; and appends and overwrites in Delta. Some interrupted appends were instead repaired by an anti join, and followed by another append.

At `9a7e89b`, a kill between the two renames of a whole table's overwrite left no folder. An append, or an overwrite of one partition, then made a new one, and **the 99,943 old rows stayed hidden** beside it, without a warning.
`30cafe9` puts them back first, as the same crashed folder and five new crashes showed. A write of Spark's own still makes a new folder, and the old rows then stay hidden.

### The changes to the checks

No limit has changed since `ca96c7b`, nor has a seed or a schedule of `.ci/faults`. `EVEN_LOAD` and `TAKEN_OVER` are stricter. `NO_WORSE` is as strict or stricter for every side that the old harness had.
For the new side `LAG` it is weaker: outside our write, it accepts `NOT_REPEATABLE` after a rerun even if the control finished. The docs allow that failure, and it was met once, in seed 73006.
With `mode=always` in place of `minJoinBytes=0`, the harness no longer tests the default choice of joins.

**Not tried:** separate machines, more than five workers, three coordinators, a lasting loss of a majority, racing overwrites, Iceberg from Spark SQL, object stores, a killed driver of an append or of `INSERT OVERWRITE` on HDFS, and Hive's catalog.

## The audit before it

An independent audit ran it on 16 virtual machines of 8 cores, each run within one machine. The harness's
limits are those of 0.1. The audit read each job's load in bytes from the histories as well, since `EVEN_LOAD` checks only rows.

| commit | joins (faulted) | statements (faulted) | highest load ratio: rows, bytes | slowest join that had to survive | violations |
| --- | --- | --- | --- | --- | --- |
| `04daadf` | 195 (140) | 28 (18) | 1.45, 1.48 | 78 s, against 20 s when calm | none; but see [the statement that Spark fails by chance](#a-statement-that-spark-fails-by-chance) |
| `8936dc4` | 372 (280) | 68 (46) | 1.56, 1.70 | 179 s, against 17 s | `BOUNDED_DELAY` in two episodes with a hung disk; `NO_WORSE` twice, on that statement |

`04daadf` mends the hung disk and tightens the load cap. After it, `5756846` changed how the plugin reads one setting, and was not audited.

### A hung disk

One worker's disk hung early in the join stage, and the job took 156 s (seed 49001, in a rehearsal at `d805eba`), 129 s (the same seed at `8936dc4`) and
175 s (seed 50004). The limits were 105, 92 and 86 s. The job behind it was late too. Every answer was exact.

After about 25 s the node killed its daemons, and Spark removed the executor. But its port stayed open and silent, presumably because a thread of the killed process
was stuck on the disk. The failure detector forgot executors that Spark had removed, so it never told readers to give up on this one. Each
fetch waited 30 s twice, and then again through a proxy.

`18906aa` tells them. With the same seeds and harness, the two jobs then took 39 and 43 s, and 17 more hung disks broke no limit. A hung disk is
still the costliest fault: writers wait 15 to 20 s for its data node, at times twice, and the job behind that of seed 50004 took 75 s of about 84 allowed.

### A statement that Spark fails by chance

Seeds 103 and 50103 each had an `INSERT OVERWRITE` over a side with a sum of doubles, and lost machines halfway through it. With the jar it failed ("A shuffle
map stage with indeterminate output was failed and retried"), and the control finished. That breaks `NO_WORSE` as it is written. But such a join falls back to Spark,
and the two plans of seed 103 differ only in the lines that say so.

To tell chance from harm, we ran 25 such pairs at `04daadf`. **With the jar 9 failed, and without it 9,** all with that error. The check flagged the 5 in which only the jar's run failed.

    harness/run faults sql --out DIR --seed N --episodes 5 --scenarios LOST_EXECUTORS,SHRINKING --sides SUMMED --sinks INSERT_OVERWRITE

N was 62803, 63001, 63178, 63573 and 64003, picked beforehand so that every episode kills halfway. These 25 are not counted above. The check is unchanged: one
control cannot excuse a failure that comes by chance, so it will flag this statement again.

### On separate machines

At `8936dc4` only, one run each: a coordinator and 8 workers of 4 cores, started with `evenjoin node`. The join is `nightly` at scale 10, full, with 7,179,941,798
result rows. `verify --on-workers` found all six results exact. The machines' processors may differ by a factor of two, and their network uses their cores.

| what | seconds | load ratio, in rows and in bytes |
| --- | --- | --- |
| calm | 52 | 1.01 |
| 10 s into the join stage, one worker is cut off and loses power, and another is frozen; neither returns | 69 | 1.02 |
| all nine lose power about 2 s after that commit; the result is verified after they restart | 17, until all serve | |
| a calm `batch` of four such joins, three at a time | 136 | 1.01 each; one has 1.02 in bytes |

At `d805eba`, before `c4a4401` mended the livelock of declined tasks, that batch took 143 s, with ratios of 1.04, 1.40, 1.11 and 1.02.

**A local disk.** Each of the 8 workers also ran an embedded join of about 27 million rows onto its own disk, and then lost power. All 8 results verified. A plain copy of each, made
just after the commit and not forced to disk, was lost in all 8.

### Every run

Each row is `harness/run faults COMMAND --seed N --episodes E` with its options. Seeds 1, 103 and 3103 had failed or come close before. Seeds 51119, 52072 and 53206 were picked
beforehand for having many batches. A load ratio is the higher of rows and bytes.

**At `04daadf`.** 16 joins of batches ran during a fault, 8 of them with slow workers; the highest ratio in a batch was 1.36. One statement fell back to Spark, as documented.

| command | seed | episodes | options | jobs (faulted) | highest load ratio | slowest that had to survive, s | flagged |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `run` | 1 | 4 | `--workers 3 --scenarios MINORITY,DRIVER,BLACKOUT` | 9 (4) | 1.14 | 54 | |
| `run` | 3103 | 6 | `--scenarios FULL_DISK,COORDINATOR,STAGGERED,CALM` | 13 (9) | 1.08 | 38 | |
| `run` | 49001 | 5 | `--scenarios MINORITY,SLOW_WORKERS,BLACKOUT,HUNG_DISK,DRIVER` | 12 (6) | 1.08 | 53 | |
| `run` | 50004 | 6 | `--workers 3` | 12 (10) | 1.48 | 75 | |
| `run` | 51119 | 6 | `--scenarios SLOW_WORKERS,STRAGGLER,MINORITY` | 15 (13) | 1.36 | 73 | |
| `run` | 60001 | 8 | `--scenarios HUNG_DISK` | 18 (13) | 1.45 | 66 | |
| `run` | 60002 | 8 | `--workers 3 --scenarios HUNG_DISK` | 19 (14) | 1.17 | 76 | |
| `run` | 60003 | 7 | `--workers 3 --scenarios MINORITY,STAGGERED,HUNG_DISK` | 17 (13) | 1.13 | 78 | |
| `run` | 60004 | 8 | `--coordinators 3 --scenarios COORDINATOR,MINORITY` | 20 (15) | 1.22 | 40 | |
| `run` | 60005 | 9 | `--workers 3 --scenarios SLOW_WORKERS,STRAGGLER` | 24 (17) | 1.42 | 63 | |
| `run` | 60006 | 8 | `--scenarios MINORITY,STAGGERED,SECOND_ROUND` | 20 (14) | 1.28 | 54 | |
| `run` | 60007 | 7 | | 16 (12) | 1.24 | 53 | |
| `sql` | 60101 | 6 | | 7 (4) | | | |
| `sql` | 60102 | 5 | `--scenarios SQL_COMMAND` | 10 (5) | | | |
| `sql` | 60103 | 5 | `--scenarios LOST_EXECUTORS,SHRINKING,ALL_EXECUTORS,DECOMMISSIONING --sinks WRITE` | 5 (5) | | | |
| `sql` | 60104 | 6 | `--scenarios LOST_EXECUTORS,SHRINKING,DYNAMIC_ALLOCATION --sides DISTINCT,GROUPED,REPARTITIONED` | 6 (4) | | | |

Not repeated at this commit: the separate machines, seed 103, ten workers, a lost majority, restored disks, hidden input, and overwrites that race or replace partitions.

**At `8936dc4`.** 42 joins of batches ran during a fault, 16 of them with slow workers; the highest ratio in a batch was 1.40. Twelve statements fell back to Spark, as documented.
Seed 103's report, which had fallen back needlessly, is now ours. Every scenario, side and sink was drawn.

| command | seed | episodes | options | jobs (faulted) | highest load ratio | slowest that had to survive, s | flagged |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `run` | 1 | 4 | `--workers 3 --scenarios MINORITY,DRIVER,BLACKOUT` | 9 (4) | 1.15 | 48 | |
| `run` | 3103 | 6 | `--scenarios FULL_DISK,COORDINATOR,STAGGERED,CALM` | 13 (9) | 1.40 | 34 | |
| `run` | 49001 | 5 | `--scenarios MINORITY,SLOW_WORKERS,BLACKOUT,HUNG_DISK,DRIVER` | 12 (6) | 1.11 | 129 | `BOUNDED_DELAY` |
| `run` | 50001 | 16 | | 35 (27) | 1.38 | 48 | |
| `run` | 50002 | 6 | | 13 (10) | 1.17 | 30 | |
| `run` | 50003 | 17 | `--workers 3` | 44 (29) | 1.17 | 62 | |
| `run` | 50004 | 11 | `--workers 3` | 25 (17) | 1.43 | 179 | `BOUNDED_DELAY` |
| `run` | 50005 | 18 | `--coordinators 3` | 43 (32) | 1.52 | 39 | |
| `run` | 50006 | 10 | `--workers 10 --scenarios BROKEN_LINKS,STRAGGLER,SECOND_ROUND,HIDDEN_INPUT` | 21 (17) | 1.70 | 77 | |
| `run` | 50007 | 10 | `--scenarios OVERWRITE_RACE --clients 3` | 34 (27) | 1.06 | 25 | |
| `run` | 50008 | 7 | `--scenarios SECOND_ROUND,HIDDEN_INPUT,BLACKOUT,MAJORITY,EMPTY_DISK,RESTORED_DISK` | 17 (13) | 1.25 | 50 | |
| `run` | 51119 | 13 | `--scenarios SLOW_WORKERS,STRAGGLER,MINORITY` | 33 (30) | 1.48 | 89 | |
| `run` | 52072 | 14 | `--workers 3 --scenarios SLOW_WORKERS,FULL_DISK,STAGGERED,STRAGGLER` | 38 (31) | 1.52 | 76 | |
| `run` | 53206 | 14 | `--scenarios FULL_DISK,HUNG_DISK,STAGGERED,STANDSTILL,DRIVER,BRIEF_MAJORITY` | 35 (28) | 1.16 | 47 | |
| `sql` | 103 | 10 | | 11 (7) | | | `NO_WORSE` |
| `sql` | 50101 | 13 | | 15 (9) | | | |
| `sql` | 50102 | 14 | `--workers 5` | 16 (10) | | | |
| `sql` | 50103 | 11 | `--scenarios LOST_EXECUTORS,SHRINKING,ALL_EXECUTORS,DECOMMISSIONING,EXCLUSION --sides NUMBERED,SUMMED,REPARTITIONED,RANKED --sinks WRITE,INSERT_OVERWRITE` | 11 (11) | | | `NO_WORSE` |
| `sql` | 50104 | 12 | `--scenarios SQL_COMMAND,LOST_EXECUTORS,SHRINKING,DYNAMIC_ALLOCATION --sinks AGGREGATE,SLOW_EXPRESSION` | 15 (9) | | | |

No time is promised with only the jar. On these small tables, which it takes only because `minJoinBytes` is 0, a statement took a median of 1.3 and 1.4 times as long as its control
at the two commits, and at most 2.1 times.

## Statements

`faults sql` executes one statement at a time, through `evenjoin sql` or in a stock Spark with the jar. Then a Spark without the jar executes
it under the same fault, as the *control*. An independent audit made it, after outside tests had broken 0.1 in ways
that [its audits](audits-0.1.md) never tried. [The journal](../statements-under-faults.md) has the design and each run's options.

| commit | seeds | statements with evenjoin (faulted) | violations |
| --- | --- | --- | --- |
| 0.1 | 1, 2090 | 8 (5) | a hang; two failures where the control finished; a mix of two inputs; partial reads of an overwrite |
| `0662e3a` | 102 | 10 (8) | none |
| `848c0e1` | 2090 (`.ci/faults`) | 6 (4) | none |
| `5c04528` | 103, 104, 105 | 27 (22) | `TAKEN_OVER` once: a report's join stayed Spark's, because of a sum of doubles that our own rewrite had added. Its answer was right. |

All had three workers, and shared a machine of 32 cores at a load average of 40 to 115. One more run, seed 101 at `0662e3a` with an earlier
schedule, found 0.1's mix of two inputs and its partial reads, whose fixes came later.

`faults run` with the seed of `.ci/faults` found a hang at `5c04528`. A late message from a driver that had been cut off made the master drop the
next application on that host and port, a Spark SQL program, which then waited for executors until it was killed.

Both have been mended since: `c2a9058` takes such a report's join, and `8b751fa` gives successive drivers different ports.

## Joins, with the plugin

[The plugin's author](../resilience-plugin.md#what-each-mechanism-is-worth) ran `faults run` with seeds 7 and 8 at `2602823`: 42 faulted jobs on five workers, and no violation.
