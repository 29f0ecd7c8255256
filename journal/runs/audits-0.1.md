# The fault audits of 0.1: every run

This is the full record behind [the promises](../../docs/guarantees.md), as it stood at the release of 0.1. [The harness](../../harness/README.md)
explains the checks. *Backups* were 0.1's own speculative attempts, *relays* are fetch proxies, and *parcels* are shuffle blocks.
Outside tests later broke 0.1 in ways that these runs never tried; [the audits of 0.2](audits-0.2.md) have those.

## The runs

None of these runs showed a wrong, partial or lost result, and no bug that one found is open.

**With backups and relays,** by an independent audit. Up to seven runs shared one machine of 32 cores
with other work, at a load average of 20 to 100. [The journal](../fault-harness.md#the-last-audit) has each run's options.

| commit | seeds | scenarios | workers + coordinators | faulted jobs | highest load ratio | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `58c2c2b` | 1306, 1307 | broken links, stragglers, second rounds, hidden input | 9 + 3, 9 + 1 | 92 | 1.56 | none |
| `58c2c2b` | 1308, 1309, 15976 | minorities; racing overwrites; dropped batches | 9 + 1, 3 + 1 | 47 | 1.56 | none |
| `58c2c2b` | 109, 301, 302, 412, 608, 902, 903, 1201, 1202 | replays of seeds that had failed | 5 + 1 or 3 | 190 | 1.76 | one false alarm |
| `bf062c2` | 1304, 1305 | as in the first row | 10 + 1, 12 + 1 | 105 | 1.80 | none |
| `bf062c2` | 1301 to 1303 | the usual; racing overwrites | 5 + 1 or 3, 3 + 1 | 131 | 1.21 | none |

The false alarm was an `EVEN_LOAD` of 2.03 in seed 902. A repeated command told the loads of a job that had had three workers, and the
checker averaged them over five. It now judges a repeat under the faults of the job that did the work (`e77d7ee`, and `07cb570` by that change's second
reader). The histories were judged again, not run again; those of bugs 14 and 18 still fail. The same mistake may inflate the ratios in the older table below.

Seeds 1304 to 1307 did reach the new code. Of their 193 Spark applications, the logs show backups ending a stage in 108, and routing in 52;
an overtaken task of the last stage that had not ended by the commit in 22; a worker cut off but not lost in 50; parcels served by relays in 38; and
an input block out of reach in 14. 39 replies told of a second round.

**Before backups and relays:**

| commit | new seeds | workers + coordinators | faulted jobs | highest load ratio | violations |
| --- | --- | --- | --- | --- | --- |
| `b8c35c0` | 521 | **16 one-core machines + 3** | 44 | 1.63 | none |
| `b8c35c0` | 501 to 508 | 5 + 1 or 3, on one machine | 368 | 1.78 | none |
| `d3a4249` | 601 to 605, 607 to 612 | 5 + 1 or 3, on one machine | 183 | 1.80 | `EVEN_LOAD`: one result lists a worker that does not exist (bug 18) |
| `d3a4249` | 901 to 903 | 5 + 1 or 3, on a shared machine | 130 | 1.84 | `REFUSES` once (bug 19); `BOUNDED_DELAY` once (bug 20) |
| `2a5d7ef`, the fix of bug 19 | 904, with coordinator faults only | 5 + 1, on a shared machine | 28 | 1.19 | none |

`d3a4249` changed the commit (the second race below) and the planner, and was not run on separate machines. Seeds 109, 301, 302 and
412, which had failed, were replayed at `b8c35c0`: 113 faulted jobs, no violation. Each run on one machine had 8 cores to itself.

The last two rows are a second audit's, two or three runs at a time on 32 cores that CI was using too (load average up to 44). Of their
158 faulted jobs, 19 raced for a new result and 18 overwrote an old one; none did both, so they do not test the race that `f32dab4` fixed.
The first 16 of seed 903's 27 episodes were replayed at `2a5d7ef`: 24 faulted jobs, no violation. Bug 19 seems to need a call to land within about a
second of the restart, so that replay shows little.

A *faulted* job is one during which a fault was in force on the cluster or on its own client. Of the 551 in the second and third rows, 181 were
struck after their first stage had begun, 81 of them in the commit. The others were starting or waiting for their turn, or print no stages.

On the separate machines, with tables twice the size, 17 faults came by the clock: real power loss of 1 to 6 workers, of each coordinator and of
all 19 machines, two emptied disks, a freeze, and partitions of each kind, once of 7 workers. A fault lasts until its machines serve
again, which took at most 27 s; 31 of the 44 jobs met one before it was undone. 38 committed and 6 were rightly refused. The slowest
that met a minority took 51 s, against 14 s when calm.

The engine's authors then replayed the failed seeds with the unchanged harness, and raced overwrites, all on a shared machine:

| commit | seed | workers + coordinators | faulted jobs | violations |
| --- | --- | --- | --- | --- |
| `92de272` | 902, replayed | 5 + 3 | 44 | none, but see bug 22 |
| `3565573` | 608, replayed | 5 + 3 | 12 | none; the late executor of bug 18 did not recur |
| `3565573` | 902, replayed | 5 + 3 | 43 | none |
| `3565573` | 1303: 12 races of four overwrites, and coordinator faults | 3 + 3 | 64 | none |
| `3565573` | 1302: 20 races of three overwrites | 3 + 1 | 60 | none |
| `92de272` without `7e137bb` and `f32dab4` | 1302 | 3 + 1 | 60 | `EXACT`, `ONE_WINNER` (3 races), `DURABLE` |

## The bugs that fault runs found

[The journal](../fault-harness.md) lists the earlier runs, the failed ones too.

| | what happened | now |
| --- | --- | --- |
| 1 | A worker cut from the other workers only hung the job. | fixed in `52409b5` |
| 2 | A worker frozen during padding made a 25 s job take 193 s. | fixed in `52409b5` |
| 3 | After the only coordinator lost power, jobs failed instead of waiting. | fixed in `1c65721`, `0390d19` |
| 4 | A worker that was deaf for five minutes never rejoined. | fixed in `0390d19`; no later fault lasted so long |
| 5 | A job that was waiting for its turn took 184 s to say that machines were too few. | fixed in `d7ca611`, and see 12 |
| 6 | Full disks on a minority failed the job. | fixed in `1c65721` |
| 7 | SIGTERM during the commit gave exit code 143, although the job had committed. | fixed in `aeede5a`, `9cd5280` |
| 8 | Catching up spread a stale journal segment, after which a name node could never start. | fixed in `bbf16f6` |
| 9 | A power loss tore a name node's checkpoint, after which it could never start. | fixed in `731d2f0` |
| 10 | A coordinator with an emptied disk did not catch up within three minutes. | fixed in `41e69b5` |
| 11 | After all machines had paused, one worker took 4.08 times the average load, and the job reported 1.00. | fixed in `230d3a8` |
| 12 | With 1 of 5 workers left, a job that had waited for its turn failed only after 145 s, once with a raw HDFS error. | fixed in `83cc573` |
| 13 | A job that began while a minority's disks hung was not done after 300 s. | fixed in `9cc9c85` |
| 14 | An executor and its successor were reported as two workers. | fixed in `708621d` |
| 15 | Two of five workers committed just before the job would have failed, with a load ratio of 2.76. | fixed in `83cc573` |
| 16 | A second full disk, which showed only in the second attempt, failed the job. | fixed in `9cc9c85` |
| 17 | Disks that hung during a table's commit failed the job as `INTERRUPTED`. | fixed in `5a6203b` |
| 18 | After all five workers had been cut off, the next job reported a sixth, idle one: an executor of an earlier job, launched late. Its rows and ratio were right. | fixed in `42c976f` |
| 19 | Just after the only coordinator had restarted, a small join was refused, since "0 B are free". | fixed in `2a5d7ef`, `92de272` |
| 20 | While one of three name nodes stayed frozen, a job took 88 s against a limit of 82. | fixed in `74dbfb3` |
| 21 | With 40 of 400 workers away for a minute, a job took 491 s against a limit of 426. | fixed by backups and relays: 170 s against 232, struck in the join stage. One run by the fix's author, [not by this harness](benchmarks-0.1.md) |
| 22 | After all machines had paused, the workers kept calling a deposed master, and a waiting job failed with `TOO_FEW_MACHINES`. | fixed in `1e39216` |

**Two races did lose a committed result, and the harness found neither,** since it then never ran two `--overwrite` jobs at once. Tests
of the commit did: a late overwrite moved its rival's result (fixed in `7e137bb`), and the loser of one race wrote into the gap of a
later overwrite (fixed in `f32dab4`). `CommitFaultContract` now holds both, and `OVERWRITE_RACE` finds the first.

## What this does not show

- The tables are small: a job takes 7 to 22 s when calm, much of it starting JVMs. The 60 s of slack is tested, the factor of two hardly.
- The input has more copies than a minority can take down, except in `HIDDEN_INPUT`, where they return in time. With the default three, losing
  three workers for good may fail a job.
- 0.1's engine was audited on one machine, with at most 12 workers and 3.2 million left rows. Calm times were taken under load too, which widens the limits.
- Other seeds that once failed (1, 101 to 105, 205, 303) were not replayed on it, and 902 and 903 only as far as their bugs.
- Backups do not help every late task. In seed 902 a mapper waited 20 s for two lost workers' data nodes, beside idle workers.
- The load is counted by the engine. The harness checks the arithmetic; for `batch` only the reported ratio, and for Spark SQL nothing.
- In `faults run`, `batch` and Spark SQL print no progress, so their faults come by the clock and seldom hit the commit, and Spark SQL has the
  command line's settings. The Iceberg catalog was a file that never failed.
- Not tried under these faults: results on a local disk or S3, appends, overwrites that race for a table, and clocks that jump.
- That small jobs of a `batch` pass a giant is tested only when calm, in `SharedClusterIT`.

## Checked once, by hand

| | |
| --- | --- |
| Loopback only; no REST port; `--min-workers`; Java 25 | once by hand, at `e9c7936` |
| Spark's traffic is encrypted | once by hand, at `34735c0`: no key, path or class name in 2.4 MB of a worker's Spark packets, and some in 48 of its HDFS packets |
| The tests of the module `spark`, and Spark's golden files, on Spark 4.1.4 and 4.2.1 | `.ci/spark-versions` passed at `bfbcb52` |
