# The promises, checked from outside

Each row below is one checkable promise of the customer's brief, or of the documents of 0.2 (`f7e19290`). Where those documents promise less than the brief,
the row has the brief's wording, and their exception in italics. The list is fixed: a later edit of the documents takes nothing from it.

The check was written independently of the code. With every node as its own process in its own network namespace, it recorded what clients and readers got while nodes were killed,
frozen, cut off and restarted, and compared that record with each promise. DuckDB supplied the true results. The scripts are not kept in the project.

An earlier check, of 5 January, found 90 promises held and 5 broken, and left 22 unchecked. Its table is in the history, at `e62c0af6`.

## What ran

On 6 January 2027, on commit `7962e958`, each run once. Every cluster had five workers of one core, and the tables had 1,500,000 and 600,000 rows.
Many joins had a setting that leads a small join down the path of a large one, such as `reportedMatchBytes=1`.

| cluster | seed | what ran | faults | violations |
| --- | --- | --- | --- | --- |
| ours, one coordinator | 610601 | 26 commands, among them races, reports and a batch that shares a join | 16: kills, freezes, cuts, a paused driver, an emptied disk, damaged shuffle files, every node at once, most workers | none |
| ours, three coordinators | 610607 | 16 commands | 7: a coordinator's emptied disk, all coordinators cut off in a commit, all data nodes frozen, kills, a SIGTERM, every node at once | none |
| ours, one coordinator | 610609 | 15 commands | 8: partial cuts, a full disk, a killed driver | none |
| stock Spark 3.5, with the plugin and encrypted shuffles | 610602 | 54 statements of three clients | 12 | one `NOT_REPEATABLE` over a salted side: [R13](../bug-r13-resource-profiles-and-reruns.md) |
| stock Spark 4.3 | 610603 | 41 statements of three clients | 12 | none |
| stock Spark 4.1, with dynamic allocation, decommissioning and speculation, without adaptive execution | 610606 | 16 statements of three clients, until the driver died | 8 | the driver ran out of heap (N4), and all later statements failed; a load ratio of 2.07; a reader saw part of an append |
| stock Spark 4.1, with the shuffle service and speculation, without adaptive execution | 610608 | 30 statements of three clients | 10 | a load ratio of 2.20 |

In these runs no committed result had a wrong or lost row. On our cluster, 28 of the 31 faults were aimed at a stage of a join or at its commit, and the other three at reports.

Smaller scripts tried single promises: 30 commands without a cluster (seed 610604), one local Spark 4.3 (seed 610605), and a cluster of two workers on loopback.
Of the cases that had shown bugs of 0.2, 45 ran again. In 40 the bug was gone. Four still show theirs: [W21](../bug-w21-reader-sees-part-of-a-write.md), [R10](../bug-r10-no-budgets-under-sparks-operators.md), [R11](../bug-r11-workers-that-start-late-or-return.md) and [R12](../bug-r12-cap-lifted-beside-other-jobs.md).
One could not set itself up, since it does not log in to HDFS: a paused batch that wakes only after its successor has ended.

## What was new

Each of these repeated on a stock Spark 4.3 with the jar, and did not show without its trigger.

| | what happens | trigger |
| --- | --- | --- |
| N1 | An aggregate over a join gives wrong counts and sums, without an error, in 6 of 8 queries. After a flipped bit, 2 of 3 failed. | The files in which one worker keeps its groups are truncated. |
| N2 | A write commits a row with a wrong value, in 3 of 3. Spark's own join was exact. | One bit flips in a spill file, which has no checksum. |
| N3 | A write commits a result with up to 7% of its rows lost and as many doubled, in 5 of 6. Spark's own join was wrong too, in 3 of 4. | One executor is killed, and a side with a random salt is cached. |
| N4 | The driver runs out of heap, and Spark stops. It keeps up to 256 MB for each executor that has kept matches. | Dynamic allocation, and a join with the stage `gather`. No fault is needed. |

All four are mended since: [N1](../bug-new-damaged-groups.md), [N2](../bug-new-damaged-spill.md), [N3](../bug-new-mixed-cache-or-broadcast.md) and [N4](../bug-new-kept-matches-exhaust-the-driver.md). Their cases ran again, and passed.
The verdicts below are those of the commit that was checked.

**The limits of this check.** The runs are short, so *held* often rests on one or two cases. Later commits were not checked. Three or four runs shared eight cores,
so the verdicts on time are unsure, and that load may have raised the load ratios. No write to Iceberg or Delta ran under the failure of a node.

## Repeated after the fixes

On 6 January 2027 the check ran again on commit `7fa69ad0`, with new seeds and tables of the same size, each run once. Its readers now use HTTPS.

| cluster | seed | what ran | faults | violations |
| --- | --- | --- | --- | --- |
| ours, three coordinators | 710701 | 13 commands and 22 whole reads, in 9 minutes | 7: three cuts of workers, a coordinator's emptied disk, a killed master, a SIGTERM in a commit, every node at once | none, but see P62 below |
| ours, three coordinators | 710703 | 6 commands, among them a batch that shares a join; 18 whole reads; 7 probes of logins and refusals | 2: two workers killed, a driver killed in its commit | none |
| stock Spark 4.3 | 710702 | 103 statements of three clients and 128 reads, in 10 minutes | 21: freezes, cuts, partial cuts, killed workers, executors and masters | none |

No committed result had a wrong or lost row, and no reader saw part of one. No statement failed. Two commands did not commit: one lost a race, and one was killed, and committed when run again.
The highest load ratio was 1.40 on our cluster and 1.73 on stock Spark.

The checker flagged P62 for two jobs of 710701 that lost workers. It still averaged over the workers that stayed up, whereas `load_ratio` now averages over all, as [the promises](../../docs/promises.md) say.
Both figures, 1.35 and 1.37, are right by that definition. All three records were judged again by it, and showed no violation.

Limits: five workers on one busy machine, and few faults on our cluster. No run had a single coordinator, another line of Spark, the plugin, dynamic allocation, damaged files, a full disk,
a paused driver or the loss of most workers. The single promises and the cases of the known bugs did not run again, so the verdicts of the first check were not revised. Later commits were not checked.

## The verdicts

- *held:* exercised, and no violation was seen.
- **broken:** a violation was seen.
- *not checked:* not exercised here, though the project's own tests may.

*Open* names a bug that the journal lists as still open, and that did not show here. Such a promise is not kept in full, whatever its verdict.

## The brief's five promises, in the brief's wording

| | promise | source | verdict |
| --- | --- | --- | --- |
| P1 | A job reported as committed holds exactly the true join result, outer-join padding included: every row once, never duplicated or missing. | brief; README.md promise 1 | **broken**: N2, N3; held in all the fault runs |
| P2 | Readers see either nothing or the full committed result, never a partial one. *The docs promise it only for a new folder on HDFS or a local disk and for an Iceberg or Delta table; see P21 to P26.* | brief; README.md promise 2; docs/spark.md | **broken**: [W21](../bug-w21-reader-sees-part-of-a-write.md); held for new folders |
| P3 | Crashes, pauses, restarts or network cuts of any minority of workers never change a job's result. | brief; README.md promise 3 | **broken**: N3, by one killed executor; N1 and N2, by a damaged file; held in all the fault runs |
| P4 | Such faults of a minority may delay a job, but do not fail it. *The docs except three workers lost for good (input lost with HDFS's three copies), and `NOT_REPEATABLE` outside our write.* | brief; README.md promise 3; docs/promises.md "Known gaps" | **broken**: [R13](../bug-r13-resource-profiles-and-reruns.md), in one statement; held for every command and for our writes, with up to two of five workers, and with three of seven; open: [S15](../bug-s15-copies-for-a-majority.md) |
| P5 | If too few machines remain, the job fails with an explicit error instead of committing. *The docs make this optional in Spark SQL (`minWorkers`), and drop it under dynamic allocation.* | brief; README.md promise 3; docs/spark.md; docs/platforms.md | held (command line, once) |
| P6 | A committed result survives the crash and restart of any single machine, the coordinator included. *The docs limit it to results that evenjoin commits.* | brief; README.md promise 4 | held (every process killed, twice; a power cut after a Delta and an Iceberg write); open: [T3](../bug-t03-unforced-table-metadata.md) |
| P7 | Under any skew, no worker processes more than 2 times the average input plus output, on a calm cluster with one client. *The docs except jobs under 100,000 rows a worker, joins that feed other operators, unsplittable sources and aggregates.* | brief; README.md promise 5 | **broken** for a batch's null keys (2.21): [R10](../bug-r10-no-budgets-under-sparks-operators.md); otherwise held (1.35 at most); open: [R8](../bug-r08-lookup-that-fans-out.md), [R9](../bug-r09-one-scan-task-has-most-of-a-side.md) |
| P8 | The same bound holds when workers fail, are cut off and come back, or all restart. *The docs give this up.* | brief; docs/promises.md "Known gaps" | **broken**: 2.07 and 2.20 on a stock Spark, beside other clients, and 2.25 in the case of [R11](../bug-r11-workers-that-start-late-or-return.md); held on our cluster (1.38 at most) |
| P9 | The same bound holds when several clients share the workers. *The docs give it up after `placementWaitSeconds`.* | brief; docs/promises.md "Known gaps" | **broken**: 4.0 in the case of [R12](../bug-r12-cap-lifted-beside-other-jobs.md) |

## Results

| | promise | source | verdict |
| --- | --- | --- | --- |
| P10 | Inner, left, right, full, semi and anti joins are exact with any further condition, and null keys match nothing unless `--nulls-equal` is given. | docs/promises.md; docs/command-line.md | held (`--nulls-equal` too) |
| P11 | The `rows` of the last line of JSON and of the manifest is the result's true number of rows, and the manifest lists exactly its files. | docs/commit.md; docs/command-line.md | held |
| P12 | With any profile, even an empty or false one, the result is the same; a missed hot key costs one more round. | ARCHITECTURE.md invariant 1 | held (an empty profile) |
| P13 | Each pair meets in exactly one tile and each row's padding has exactly one owner, also when tasks run again. | ARCHITECTURE.md invariant 2 | held (also with the matches kept on the workers) |
| P14 | A rerun routes every row as the first run did; if it does not, our write starts over and any other join fails with `NOT_REPEATABLE`. | ARCHITECTURE.md invariant 3 | **broken** for a cached side: N3; otherwise held (writes started over and were exact, and one other join failed with `NOT_REPEATABLE`) |
| P15 | Only one attempt of each task is committed, so a zombie attempt adds nothing. | ARCHITECTURE.md invariant 4 | held (frozen and cut-off workers came back; speculation) |
| P16 | Rows routed, received, paired, padded and written reconcile, or the job fails. | ARCHITECTURE.md invariant 5 | not checked |
| P17 | An as-of join gives each left row its nearest partner, with ties broken independently of files and cluster. | docs/attribution.md | held (no ties) |
| P18 | A packed result is the exact join under the same promises, and a plain reader fails on it rather than get some rows. | docs/packed.md | held (written without faults) |
| P19 | Counts and sums over a join or a packed result have Spark's answers, and lost groups are computed again. | docs/reports.md | **broken**: N1; held under kills, pauses and cuts, also over a packed result |
| P20 | With the jar, no query fails, changes its answer or loses its encryption where stock Spark would not. | ARCHITECTURE.md invariant 9 | **broken**: N2 and N4; held for a few other queries, and encrypted shuffles; open: [Q14](../bug-q14-fails-where-spark-finishes.md) |

## What readers see

| | promise | source | verdict |
| --- | --- | --- | --- |
| P21 | A new folder, or one new partition, appears by one rename, whole, with `_SUCCESS` and `_manifest.json`. | docs/commit.md; docs/spark.md | held |
| P22 | During an overwrite of a flat folder a reader gets the old rows, the new rows or an error, and never a mix or a part. *The brief's "nothing or the full result" allows the moment without a folder; the docs admit a partial read outside HDFS after a rolled-back commit.* | docs/commit.md; docs/spark.md | held; open: [W15](../bug-w15-between-two-renames.md) |
| P23 | A reader of an append sees all of it or none. *The brief's promise 2; the docs give it up.* | brief; docs/spark.md "What a reader sees" | **broken**: [W21](../bug-w21-reader-sees-part-of-a-write.md) |
| P24 | A reader of an overwrite of several partitions, or of a partitioned folder, sees the old or the new result. *The brief's promise 2; the docs give it up.* | brief; docs/spark.md "What a reader sees" | **broken**: [W21](../bug-w21-reader-sees-part-of-a-write.md) |
| P25 | A reader of a plain folder on an object store sees all or nothing. *The brief's promise 2; the docs give it up, and promise only that `_SUCCESS` marks exactly the result.* | brief; docs/platforms.md | not checked; open: [W21](../bug-w21-reader-sees-part-of-a-write.md), [W8](../bug-w08-two-overwrites-on-a-store.md) |
| P26 | Each write to an Iceberg or Delta table is one snapshot, which a reader gets whole or not at all. | docs/table-formats.md; docs/iceberg.md | held (one write to Iceberg, without faults; Delta not checked) |
| P27 | Old files go only once the new ones are committed, so a write that fails leaves the old rows. | docs/spark.md; docs/command-line.md | held |
| P28 | Staging files are hidden from readers, removed when the job ends, and a dead job's are removed by the next job in that parent folder. | docs/commit.md | held (also after a killed driver) |

## Durability and crashes

| | promise | source | verdict |
| --- | --- | --- | --- |
| P29 | Committed on HDFS means that every block is forced to disk on at least two data nodes; on a local disk, every file and folder is forced. | docs/commit.md | not checked (the results had three copies; the forcing was not observed) |
| P30 | When every machine loses power and restarts, committed results are intact. | docs/cluster.md | held (every process killed; no power loss) |
| P31 | Exit code 4 means that the job committed nothing and never will. | docs/commit.md | held (three commands on our cluster, and two embedded) |
| P32 | After exit code 5 or a dead client, the folder is as it was or the whole new result, and the same command settles which. | docs/commit.md | held (a killed client; no exit code 5 came up) |
| P33 | After a crash between an overwrite's two renames, the next write puts the old result back. | docs/commit.md | held (a reader got the old rows); open: [deeper partitions](../bug-new-tables-that-were-not-restored.md) |
| P34 | A driver that was paused or cut off and wakes cannot damage or replace a result that another job has committed meanwhile. *The docs except Spark's own writes in a batch.* | docs/commit.md; docs/promises.md "Known gaps" | held (a join on HDFS and on S3, and a batch); open: [B2](../bug-b02-woken-batch-writes.md) for `DROP TABLE` |
| P35 | An interrupted append is completed by running the statement again, with every row once, or fails with `AMBIGUOUS_RERUN`. *The docs except a driver that dies after the last step.* | docs/spark.md; ARCHITECTURE.md invariant 6 | held (a local disk and S3); open: [W16](../bug-w16-rerun-with-other-constants.md) |
| P36 | Nothing is cleaned up while a commit's outcome is unknown. | ARCHITECTURE.md invariant 6; docs/iceberg.md | not checked |

## Reruns and races

| | promise | source | verdict |
| --- | --- | --- | --- |
| P37 | Running a committed command again succeeds without work and leaves the files as they are. | README.md; docs/commit.md | held |
| P38 | Without `--overwrite`, a folder that holds another result is refused with exit code 2 and left alone. | docs/commit.md | held |
| P39 | Of two jobs that began before either committed one wins, also with `--overwrite`; the other gets exit code 2, or the winner's result if it is the same job. | docs/commit.md | held (folders and an Iceberg table) |
| P40 | Of two Spark SQL writes that create the same folder at once, one fails. | docs/spark.md | held (one race) |
| P41 | A result has one version of its inputs; a changed file is `INPUT_CHANGED`. | docs/commit.md | held; open: [T15](../bug-t15-unnoticed-changes.md) |
| P42 | A repeated command whose `now()` has moved gives `STALE_RESULT`. | docs/commit.md | held |
| P43 | An output that is an input, holds one or lies inside one is refused. | docs/commit.md | held (an output inside an input) |

## Failing machines

| | promise | source | verdict |
| --- | --- | --- | --- |
| P44 | When a worker is killed, its tasks and shuffle output are computed elsewhere. | docs/commit.md | held |
| P45 | A frozen or cut-off worker is given up after about 7 s, and used again when it is back (command line, or the plugin). | docs/commit.md | held (the jobs finished; the 7 s were not timed) |
| P46 | A worker cut from only some others gets no tasks, and its shuffle output is fetched through another. | docs/commit.md | held (two short cuts; the jobs finished) |
| P47 | A minority's faults cost at most the calm time again plus 60 s. | harness/README.md `BOUNDED_DELAY`; docs/promises.md | held (unsure: the busy machine made the calm time 17 to 48 s) |
| P48 | A report over a packed result is no exception to that bound. *The docs admit three that were a minute late.* | docs/promises.md; journal/runs/audits-0.2.md | held (three reports, and the case of the stall) |
| P49 | When every copy of some input is away, the job keeps its finished tasks and waits, and then fails with `TOO_FEW_MACHINES`. | docs/commit.md | held for the wait (every data node frozen for 40 s); the error not checked |
| P50 | When most workers are lost, running and waiting jobs end with exit code 4 after about a minute; none hangs. | docs/cluster.md; docs/commit.md | held (a running job) |
| P51 | When the only coordinator restarts, jobs wait for about a minute and nothing is lost. *The docs except a restart while Spark starts.* | docs/cluster.md; docs/promises.md "Known gaps" | held (also while Spark starts) |
| P52 | When one of three coordinators is lost, another takes over within about 20 s. | docs/cluster.md | held (one lost with its disk, and one name node killed; the 20 s were not timed) |
| P53 | When the master forgets the job, the command submits it again. | docs/commit.md | held (a restart while Spark starts) |
| P54 | A minority's full, broken or hung disks, and a corrupt shuffle file, cost only time. | docs/commit.md | **broken**: N1, N2; held for flipped, truncated and deleted shuffle files, and for one full disk. Hung disks not checked |
| P55 | When HDFS refuses new files the job waits, and after 60 s fails with `WRITES_REFUSED`. | docs/commit.md | not checked |
| P56 | A node restarts any daemon of its own that dies, and its daemons end with it, however it ends. | docs/cluster.md | held (restart of daemons) |
| P57 | A worker that returns, with an old or empty disk too, rejoins; `cluster up` on an existing folder restarts what is down. | docs/cluster.md | held (with its own disk, and with an empty one) |
| P58 | Several jobs at once take turns, first come first served; a client silent for 30 s while others wait loses its turn. | docs/cluster.md | held (the order was not checked) |
| P59 | In a stock Spark with the jar, a join recovers from lost executors down to the last one, and a lost executor never hangs a query. | docs/spark.md; CHANGELOG.md | held (a minority at a time), but for [R13](../bug-r13-resource-profiles-and-reruns.md) |
| P60 | The result never depends on the resilience plugin. | ARCHITECTURE.md | held |

## Load

| | promise | source | verdict |
| --- | --- | --- | --- |
| P61 | A job that ends above twice the average says so, in `warnings`, on stderr and in Spark's log. | README.md; docs/command-line.md | held (Spark's log) |
| P62 | The reported `load_ratio` and `byte_load_ratio` are the busiest worker's load over the average. | docs/command-line.md; docs/promises.md | held (the figure in rows agrees with the workers' loads); open: [R8](../bug-r08-lookup-that-fans-out.md) |
| P63 | A task that an executor declines counts as no failure. | docs/spark.md | held (thousands were declined) |
| P64 | Jobs of a batch that share a join keep the bound. *The docs except many filters that keep only null keys.* | docs/promises.md "Known gaps" | **broken**: 2.21 in the case of [R10](../bug-r10-no-budgets-under-sparks-operators.md) |

## Errors and exit codes

| | promise | source | verdict |
| --- | --- | --- | --- |
| P65 | The last line of stdout is JSON, also on failure, with one of the documented error names and its exit code. | README.md; docs/errors.md | held |
| P66 | Ctrl-C or SIGTERM gives exit code 4 and commits nothing, or 5 if the outcome is unknown. | docs/command-line.md | held (two SIGTERMs) |
| P67 | A result that cannot fit, or is over `--max-output-rows`, is refused with exit code 3 before any row moves. *The docs except joins under a condition.* | README.md; docs/command-line.md | held (`--max-output-rows`) |
| P68 | Bad usage or input (missing, corrupt or unreadable files, unknown columns) is exit code 2. | docs/errors.md | held |
| P69 | An `ON` clause fails only where it fails in Spark. *The docs except races.* | docs/spark.md | held (five conditions); open: [Q14](../bug-q14-fails-where-spark-finishes.md) |
| P70 | `verify` exits with 1 if a result differs from DuckDB's join, and otherwise with 0. | docs/command-line.md | held |
| P71 | `cluster status` exits with 0 whatever it finds, and `ready` means that HDFS takes writes. | docs/cluster.md | held (a cluster that serves, and one that is down) |

## Batches

| | promise | source | verdict |
| --- | --- | --- | --- |
| P72 | One job's failure does not stop the rest, each job commits by itself, and the exit code is the highest of the jobs'. | docs/command-line.md | held |
| P73 | A second run of a batch redoes only what is not committed, and with `--checkpoint` applies each statement once. | docs/command-line.md | held |
| P74 | A statement waits for each earlier line that writes what it reads or writes. | docs/command-line.md | held |
| P75 | Two batches on one checkpoint never run at once. | docs/command-line.md | held (a paused batch that woke) |

## Limits

| | promise | source | verdict |
| --- | --- | --- | --- |
| P76 | Memory is bounded: no key has to fit in memory. | ARCHITECTURE.md invariant 7 | **broken** on the driver: N4; held for 12 million rows with null keys |
| P77 | Work is bounded: chosen keys cannot collide, rounds are limited, and a killed task stops. | ARCHITECTURE.md invariant 8 | held for the planner; the rest not checked |
| P78 | No setting of `spark.evenjoin.*` changes which rows a join has. | docs/settings.md | held (eleven settings, in one join) |
| P79 | On a Spark that does not fit, the extension logs one warning and stays off. | docs/versions.md | held (the jar for 4.0 on 4.3) |

## Security

| | promise | source | verdict |
| --- | --- | --- | --- |
| P80 | A local cluster listens on loopback only. | docs/cluster.md | held |
| P81 | On several machines Spark's daemons, executors and clients prove the secret and encrypt all they send; a wrong secret is exit code 2. | docs/cluster.md | held for a wrong secret and for the web pages; the encryption was not observed |
| P82 | The secret is in no command line, log or manifest. | docs/cluster.md | held |
| P83 | Spark's REST submission and kill buttons are off. | docs/cluster.md | held (the REST port is closed; the buttons were not tried) |
| P84 | Spill files follow `spark.io.encryption.enabled`. | CHANGELOG.md | held |
| P85 | `--redact`, `shownKeys=0` and `spark.sql.redaction.string.regex` keep key values out of the report and the event log. | docs/command-line.md; docs/spark.md | held for the manifest; the event log and `--redact` not checked |

## Writes in Spark SQL and in batches

| | promise | source | verdict |
| --- | --- | --- | --- |
| P86 | Any Parquet write that lies directly over the join gets evenjoin's writer and commit, and so promises 2, 4 and 5. | docs/spark.md; README.md "Limits" | held (a semi join with a `DISTINCT` side too) |
| P87 | A statement that a batch reports as committed has all its rows in its table. | docs/command-line.md (exit code 0, `batch`) | held |
| P88 | Adding the jar `evenjoin-resilience` and setting `spark.plugins` gives quick recovery, on each supported line of Spark. | docs/spark.md; docs/versions.md | held on 3.5 (the jobs finished; not timed) |

## Found in the documents later

| | promise | source | verdict |
| --- | --- | --- | --- |
| P89 | Within one application, a query that is evaluated again has its rows in the same partitions and order. | docs/spark.md | held; open: [a split between a write and a query](../bug-new-split-between-write-and-query.md) |
| P90 | A write that reported success keeps its rows until a later overwrite replaces all of them. | docs/spark.md; brief | held (an append beside an overwrite, and batches on one table) |
| P91 | The command line refuses a Delta table as plain Parquet. | docs/command-line.md | held |
| P92 | A command that is reported as `already_committed` is the same job, SQL settings included. | docs/commit.md | held (another time zone) |
| P93 | A coordinator that returns with an old or empty disk catches up before it votes or serves. | docs/cluster.md | held (an empty disk, and a peer that is itself catching up) |
| P94 | Our cluster keeps three copies of each block. | docs/cluster.md | held (five workers) |
| P95 | Dynamic allocation needs no setting of ours. | CHANGELOG.md; docs/platforms.md | **broken**: N4 |
| P96 | A fresh clone passes `mvn verify`, on a busy machine too. | CONTRIBUTING.md | not checked |
| P97 | A key on 3% of both of the customer's tables can be joined under a time window, outer joins included. | brief; README.md "When one key is giant" | **broken** under dynamic allocation: N4; otherwise held at a reduced size |
| P98 | Clients of one Connect server get their own results. | docs/spark.md "Many users, one application" | held (two clients with a UDF each) |
| P99 | The command line obeys the site's settings, and gives the same result in YARN's cluster mode. | CHANGELOG.md; docs/platforms.md | held for the site's settings; YARN not checked |

## Added by an earlier check

| | promise | source | verdict |
| --- | --- | --- | --- |
| P100 | `--never-match` keeps and pads the rows of a placeholder, and the rows that a side's filter rejects are neither matched nor padded. | docs/command-line.md | held |
| P101 | `--validate` fails, naming a key, if a side marked 1 repeats one. | docs/command-line.md | held (the error; its text was not read) |
| P102 | `--overwrite` refuses a file, or a folder with subfolders or other files. | docs/commit.md | held (a subfolder) |
| P103 | `--partition` writes that partition, and leaves the others alone. | docs/command-line.md | held (a folder) |
| P104 | The `least_rows` of `explain` are certain. | docs/command-line.md | held (one join) |
| P105 | The page of `report` has no script. | docs/command-line.md | held |
| P106 | A batch that appends, or changes what it reads, does not start without a checkpoint. | docs/command-line.md | held (an append) |
| P107 | `--out-table` commits exactly one snapshot. The same command again does no work, and another is refused without `--overwrite`. | docs/iceberg.md | held |
| P108 | A job loses, with exit code 2, if its table changes during the job. | docs/iceberg.md | held |
| P109 | An Iceberg input is its snapshot when the command starts, with its deletes respected. | docs/iceberg.md | not checked |
| P110 | A write to an Iceberg or Delta table checks its constraints on exactly the rows that are written, and deletes its files if it fails. | docs/table-formats.md | not checked |
| P111 | A join that evenjoin does not take keeps Spark's plan exactly, and the plan says why. | docs/spark.md | not checked |
| P112 | A query may overwrite its own input wherever Spark allows that. | docs/spark.md | held (a dynamic overwrite) |
| P113 | An output on a file system that cannot commit atomically is refused before any work. | docs/commit.md | held (`http:`) |
| P114 | `cluster put` and `get` refuse a target that exists. | docs/cluster.md | held |
| P115 | `cluster down` keeps the data. | docs/cluster.md | held |
| P116 | Only `node init` creates a store, and never over another. | docs/cluster.md | held (a second `node init` is refused) |
| P117 | Under a site's Kerberos, no ticket, a wrong keytab or an expired token is `NOT_AUTHENTICATED`, and a job with a keytab outlasts its tokens. | docs/platforms.md | not checked |
