# The promises, checked from outside

Each row below is one checkable promise of the requirements, or of the documents of 0.2 (`f7e19290`). Where those documents promise less than the requirements,
the row has the wording of the requirements, and their exception in italics. The list is fixed: a later edit of the documents takes nothing from it.

The check was written independently of the code. With every node as its own process in its own network namespace, it recorded what clients and readers got while nodes were killed,
frozen, cut off and restarted, and compared that record with each promise. DuckDB supplied the true results. The scripts are not kept in the project.

Earlier checks, of the commits `7962e958` and `7fa69ad0`, are in the history, at `55579248`. They found four bugs, all mended since:
[N1](../bug-new-damaged-groups.md), [N2](../bug-new-damaged-spill.md), [N3](../bug-new-mixed-cache-or-broadcast.md) and [N4](../bug-new-kept-matches-exhaust-the-driver.md).

## The verdicts

- *held:* exercised, and no violation was seen.
- **broken:** a violation was seen.
- *not checked:* not exercised here, though the project's own tests may.

The last column gives the commit on which the promise was last exercised. The runs are described after the lists.

*Open* names a bug that the journal lists as still open, and that did not show here. Such a promise is not kept in full, whatever its verdict.

## The five promises, as the requirements word them

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P1 | A job reported as committed holds exactly the true join result, outer-join padding included: every row once, never duplicated or missing. | requirements; README.md promise 1 | held in the fault runs, but **broken** by [a truncated cache](../bug-new-truncated-cache-of-the-user.md), as on stock Spark; open: [two uses of a side](../bug-new-two-uses-after-a-loss.md) | `95ac4e2a` |
| P2 | Readers see either nothing or the full committed result, never a partial one. *The docs promise it only for a new folder on HDFS or a local disk and for an Iceberg or Delta table; see P21 to P26.* | requirements; README.md promise 2; docs/spark.md | **broken** for a reader without the jar: [W21](../bug-w21-reader-sees-part-of-a-write.md); held with the jar, and for new folders | `95ac4e2a` |
| P3 | Crashes, pauses, restarts or network cuts of any minority of workers never change a job's result. | requirements; README.md promise 3 | held in the fault runs; open: [two uses of a side](../bug-new-two-uses-after-a-loss.md) | `95ac4e2a` |
| P4 | Such faults of a minority may delay a job, but do not fail it. *The docs except three workers lost for good (input lost with HDFS's three copies), and `NOT_REPEATABLE` outside our write.* | requirements; README.md promise 3; docs/promises.md "Known gaps" | held for every command and for our writes; **broken** where Spark's operators read the join: [R13](../bug-r13-resource-profiles-and-reruns.md); open: [S15](../bug-s15-copies-for-a-majority.md) | `95ac4e2a` |
| P5 | If too few machines remain, the job fails with an explicit error instead of committing. *The docs make this optional in Spark SQL (`minWorkers`), and drop it under dynamic allocation.* | requirements; README.md promise 3; docs/spark.md; docs/platforms.md | held | `95ac4e2a` |
| P6 | A committed result survives the crash and restart of any single machine, the coordinator included. *The docs limit it to results that evenjoin commits.* | requirements; README.md promise 4 | held (every disk of six emptied in turn, and then a power cut of every machine; two more such power cuts) | `f15b1c44` |
| P7 | Under any skew, no worker processes more than 2 times the average input plus output, on a calm cluster with one client. *The docs except jobs under 100,000 rows a worker, joins that feed other operators, unsplittable sources and aggregates.* | requirements; README.md promise 5 | held; open: [R8](../bug-r08-lookup-that-fans-out.md), [R9](../bug-r09-one-scan-task-has-most-of-a-side.md), [R10](../bug-r10-no-budgets-under-sparks-operators.md) | `95ac4e2a` |
| P8 | The same bound holds when workers fail, are cut off and come back, or all restart. *The docs give this up.* | requirements; docs/promises.md "Known gaps" | held (1.68 at most on a stock Spark); open: [R11](../bug-r11-workers-that-start-late-or-return.md) | `95ac4e2a` |
| P9 | The same bound holds when several clients share the workers. *The docs give it up after `placementWaitSeconds`.* | requirements; docs/promises.md "Known gaps" | held (1.68 at most on a stock Spark) | `95ac4e2a` |

## Results

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P10 | Inner, left, right, full, semi and anti joins are exact with any further condition, and null keys match nothing unless `--nulls-equal` is given. | docs/promises.md; docs/command-line.md | held | `95ac4e2a` |
| P11 | The `rows` of the last line of JSON and of the manifest is the result's true number of rows, and the manifest lists exactly its files. | docs/commit.md; docs/command-line.md | held | `95ac4e2a` |
| P12 | With any profile, even an empty or false one, the result is the same; a missed hot key costs one more round. | ARCHITECTURE.md invariant 1 | held (an empty profile) | `f15b1c44` |
| P13 | Each pair meets in exactly one tile and each row's padding has exactly one owner, also when tasks run again. | ARCHITECTURE.md invariant 2 | held | `95ac4e2a` |
| P14 | A rerun routes every row as the first run did; if it does not, our write starts over and any other join fails with `NOT_REPEATABLE`. | ARCHITECTURE.md invariant 3 | held | `95ac4e2a` |
| P15 | Only one attempt of each task is committed, so a zombie attempt adds nothing. | ARCHITECTURE.md invariant 4 | held | `95ac4e2a` |
| P16 | Rows routed, received, paired, padded and written reconcile, or the job fails. | ARCHITECTURE.md invariant 5 | held for a staged file that was deleted: exit code 4, and nothing committed; the counts in memory cannot be reached from outside | `f15b1c44` |
| P17 | An as-of join gives each left row its nearest partner, with ties broken independently of files and cluster. | docs/attribution.md | held | `95ac4e2a` |
| P18 | A packed result is the exact join under the same promises, and a plain reader fails on it rather than get some rows. | docs/packed.md | held | `95ac4e2a` |
| P19 | Counts and sums over a join or a packed result have Spark's answers, and lost groups are computed again. | docs/reports.md | held | `95ac4e2a` |
| P20 | With the jar, no query fails, changes its answer or loses its encryption where stock Spark would not. | ARCHITECTURE.md invariant 9 | **broken**: after a lost executor, [two uses of a side](../bug-new-two-uses-after-a-loss.md) fail with `NOT_REPEATABLE` where stock Spark 4.3 is exact; open: [Q14](../bug-q14-fails-where-spark-finishes.md) | `95ac4e2a` |

## What readers see

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P21 | A new folder, or one new partition, appears by one rename, whole, with `_SUCCESS` and `_manifest.json`. | docs/commit.md; docs/spark.md | held | `95ac4e2a` |
| P22 | During an overwrite of a flat folder a reader gets the old rows, the new rows or an error, and never a mix or a part. *The required "nothing or the full result" allows the moment without a folder; the docs admit a partial read outside HDFS after a rolled-back commit.* | docs/commit.md; docs/spark.md | held; open: [W15](../bug-w15-between-two-renames.md) | `95ac4e2a` |
| P23 | A reader of an append sees all of it or none. *The required promise 2; the docs give it up.* | requirements; docs/spark.md "What a reader sees" | **broken** for a reader without the jar: [W21](../bug-w21-reader-sees-part-of-a-write.md); held for one with it | `95ac4e2a` |
| P24 | A reader of an overwrite of several partitions, or of a partitioned folder, sees the old or the new result. *The required promise 2; the docs give it up.* | requirements; docs/spark.md "What a reader sees" | held; open: W21 | `95ac4e2a` |
| P25 | A reader of a plain folder on an object store sees all or nothing. *The required promise 2; the docs give it up, and promise only that `_SUCCESS` marks exactly the result.* | requirements; docs/platforms.md | **broken** for a reader without the jar (W21: 1,845 rows of 10,000); held with the jar, and for `_SUCCESS`; open: [W21](../bug-w21-reader-sees-part-of-a-write.md), [W8](../bug-w08-two-overwrites-on-a-store.md) | `f15b1c44` |
| P26 | Each write to an Iceberg or Delta table is one snapshot, which a reader gets whole or not at all. | docs/table-formats.md; docs/iceberg.md | held | `95ac4e2a` |
| P27 | Old files go only once the new ones are committed, so a write that fails leaves the old rows. | docs/spark.md; docs/command-line.md | held | `95ac4e2a` |
| P28 | Staging files are hidden from readers, removed when the job ends, and a dead job's are removed by the next job in that parent folder. | docs/commit.md | held | `95ac4e2a` |

## Durability and crashes

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P29 | Committed on HDFS means that every block is forced to disk on at least two data nodes; on a local disk, every file and folder is forced. | docs/commit.md | held on HDFS, also for the copies that HDFS makes for an emptied disk; a local disk not checked | `f15b1c44` |
| P30 | When every machine loses power and restarts, committed results are intact. | docs/cluster.md | held (three power cuts, with three coordinators) | `f15b1c44` |
| P31 | Exit code 4 means that the job committed nothing and never will. | docs/commit.md | held | `95ac4e2a` |
| P32 | After exit code 5 or a dead client, the folder is as it was or the whole new result, and the same command settles which. | docs/commit.md | held | `95ac4e2a` |
| P33 | After a crash between an overwrite's two renames, the next write puts the old result back. | docs/commit.md | held (the case of W15) | `55579248` |
| P34 | A driver that was paused or cut off and wakes cannot damage or replace a result that another job has committed meanwhile. *The docs except Spark's own writes in a batch.* | docs/commit.md; docs/promises.md "Known gaps" | held | `95ac4e2a` |
| P35 | An interrupted append is completed by running the statement again, with every row once, or fails with `AMBIGUOUS_RERUN`. *The docs except a driver that dies after the last step.* | docs/spark.md; ARCHITECTURE.md invariant 6 | held | `95ac4e2a` |
| P36 | Nothing is cleaned up while a commit's outcome is unknown. | ARCHITECTURE.md invariant 6; docs/iceberg.md | held (one commit without a name node: the old or the new result stayed whole) | `55579248` |

## Reruns and races

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P37 | Running a committed command again succeeds without work and leaves the files as they are. | README.md; docs/commit.md | held | `95ac4e2a` |
| P38 | Without `--overwrite`, a folder that holds another result is refused with exit code 2 and left alone. | docs/commit.md | held | `95ac4e2a` |
| P39 | Of two jobs that began before either committed one wins, also with `--overwrite`; the other gets exit code 2, or the winner's result if it is the same job. | docs/commit.md | held (one race, under a broken disk) | `f15b1c44` |
| P40 | Of two Spark SQL writes that create the same folder at once, one fails. | docs/spark.md | held | `95ac4e2a` |
| P41 | A result has one version of its inputs; a changed file is `INPUT_CHANGED`. | docs/commit.md | held (a file replaced under a job, on HDFS) | `f15b1c44` |
| P42 | A repeated command whose `now()` has moved gives `STALE_RESULT`. | docs/commit.md | held | `95ac4e2a` |
| P43 | An output that is an input, holds one or lies inside one is refused. | docs/commit.md | held | `95ac4e2a` |

## Failing machines

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P44 | When a worker is killed, its tasks and shuffle output are computed elsewhere. | docs/commit.md | held | `95ac4e2a` |
| P45 | A frozen or cut-off worker is given up after about 7 s, and used again when it is back (command line, or the plugin). | docs/commit.md | held | `95ac4e2a` |
| P46 | A worker cut from only some others gets no tasks, and its shuffle output is fetched through another. | docs/commit.md | held | `95ac4e2a` |
| P47 | A minority's faults cost at most the calm time again plus 60 s. | harness/README.md `BOUNDED_DELAY`; docs/promises.md | held | `95ac4e2a` |
| P48 | A report over a packed result is no exception to that bound. *The docs admit three that were a minute late.* | docs/promises.md; journal/runs/audits-0.2.md | held | `95ac4e2a` |
| P49 | When every copy of some input is away, the job keeps its finished tasks and waits, and then fails with `TOO_FEW_MACHINES`. | docs/commit.md | held | `95ac4e2a` |
| P50 | When most workers are lost, running and waiting jobs end with exit code 4 after about a minute; none hangs. | docs/cluster.md; docs/commit.md | held | `95ac4e2a` |
| P51 | When the only coordinator restarts, jobs wait for about a minute and nothing is lost. *The docs except a restart while Spark starts.* | docs/cluster.md; docs/promises.md "Known gaps" | held (killed while Spark starts) | `f15b1c44` |
| P52 | When one of three coordinators is lost, another takes over within about 20 s. | docs/cluster.md | held for a lost coordinator (2 to 12 s, on `f15b1c44`); after [a hung disk](../bug-new-hung-coordinator-kept-the-lead.md) it takes 29 to 34 s | `95ac4e2a` |
| P53 | When the master forgets the job, the command submits it again. | docs/commit.md | held (the master's machine restarted while Spark starts, with one coordinator and with three) | `f15b1c44` |
| P54 | A minority's full, broken or hung disks, and a corrupt shuffle file, cost only time. | docs/commit.md | held for the command line. **Broken** once by flipped bits in a join that Spark had cached, with an error, and on `f15b1c44` by [a freed disk](../bug-new-freed-disk-counts-as-bad.md) | `95ac4e2a` |
| P55 | When HDFS refuses new files the job waits, and after 60 s fails with `WRITES_REFUSED`. | docs/commit.md | held as to the error; its 60 s were not timed | `95ac4e2a` |
| P56 | A node restarts any daemon of its own that dies, and its daemons end with it, however it ends. | docs/cluster.md | held (the daemons end with a killed node) | `f15b1c44` |
| P57 | A worker that returns, with an old or empty disk too, rejoins; `cluster up` on an existing folder restarts what is down. | docs/cluster.md | held; on `f15b1c44`, blocks once seem to have lacked copies for over 150 s | `95ac4e2a` |
| P58 | Several jobs at once take turns, first come first served; a client silent for 30 s while others wait loses its turn. | docs/cluster.md | held (three jobs ended in their order) | `f15b1c44` |
| P59 | In a stock Spark with the jar, a join recovers from lost executors down to the last one, and a lost executor never hangs a query. | docs/spark.md; CHANGELOG.md | held, but for [R13](../bug-r13-resource-profiles-and-reruns.md) | `95ac4e2a` |
| P60 | The result never depends on the resilience plugin. | ARCHITECTURE.md | held | `95ac4e2a` |

## Load

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P61 | A job that ends above twice the average says so, in `warnings`, on stderr and in Spark's log. | README.md; docs/command-line.md | held (Spark's log) | `7962e958` |
| P62 | The reported `load_ratio` and `byte_load_ratio` are the busiest worker's load over the average. | docs/command-line.md; docs/promises.md | held; open: [R8](../bug-r08-lookup-that-fans-out.md) | `95ac4e2a` |
| P63 | A task that an executor declines counts as no failure. | docs/spark.md | held | `f15b1c44` |
| P64 | Jobs of a batch that share a join keep the bound. *The docs except many filters that keep only null keys.* | docs/promises.md "Known gaps" | held (1.6 at most, in the case of R10); open: [R10](../bug-r10-no-budgets-under-sparks-operators.md) | `55579248` |

## Errors and exit codes

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P65 | The last line of stdout is JSON, also on failure, with one of the documented error names and its exit code. | README.md; docs/errors.md | held | `95ac4e2a` |
| P66 | Ctrl-C or SIGTERM gives exit code 4 and commits nothing, or 5 if the outcome is unknown. | docs/command-line.md | held (Ctrl-C) | `f15b1c44` |
| P67 | A result that cannot fit, or is over `--max-output-rows`, is refused with exit code 3 before any row moves. *The docs except joins under a condition.* | README.md; docs/command-line.md | held | `95ac4e2a` |
| P68 | Bad usage or input (missing, corrupt or unreadable files, unknown columns) is exit code 2. | docs/errors.md | held | `95ac4e2a` |
| P69 | An `ON` clause fails only where it fails in Spark. *The docs except races.* | docs/spark.md | held (one case of Q14); open: [Q14](../bug-q14-fails-where-spark-finishes.md) | `f15b1c44` |
| P70 | `verify` exits with 1 if a result differs from DuckDB's join, and otherwise with 0. | docs/command-line.md | held | `95ac4e2a` |
| P71 | `cluster status` exits with 0 whatever it finds, and `ready` means that HDFS takes writes. | docs/cluster.md | held (serving, and down) | `f15b1c44` |

## Batches

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P72 | One job's failure does not stop the rest, each job commits by itself, and the exit code is the highest of the jobs'. | docs/command-line.md | held | `95ac4e2a` |
| P73 | A second run of a batch redoes only what is not committed, and with `--checkpoint` applies each statement once. | docs/command-line.md | held | `95ac4e2a` |
| P74 | A statement waits for each earlier line that writes what it reads or writes. | docs/command-line.md | held | `f15b1c44` |
| P75 | Two batches on one checkpoint never run at once. | docs/command-line.md | held | `95ac4e2a` |

## Limits

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P76 | Memory is bounded: no key has to fit in memory. | ARCHITECTURE.md invariant 7 | held (12 million rows with null keys) | `f15b1c44` |
| P77 | Work is bounded: chosen keys cannot collide, rounds are limited, and a killed task stops. | ARCHITECTURE.md invariant 8 | held for the planner (the case of Q9); the rest not checked | `f15b1c44` |
| P78 | No setting of `spark.evenjoin.*` changes which rows a join has. | docs/settings.md | held | `95ac4e2a` |
| P79 | On a Spark that does not fit, the extension logs one warning and stays off. | docs/versions.md | held (the jar for 4.0 on 4.3: Spark's own write, exact; the warning was not looked for) | `f15b1c44` |

## Security

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P80 | A local cluster listens on loopback only. | docs/cluster.md | held | `f15b1c44` |
| P81 | On several machines Spark's daemons, executors and clients prove the secret and encrypt all they send; a wrong secret is exit code 2. | docs/cluster.md | held for a wrong secret and the master's page; the encryption was not observed | `f15b1c44` |
| P82 | The secret is in no command line, log or manifest. | docs/cluster.md | held | `95ac4e2a` |
| P83 | Spark's REST submission and kill buttons are off. | docs/cluster.md | held (no REST port, and no kill link on the page) | `f15b1c44` |
| P84 | Spill files follow `spark.io.encryption.enabled`. | CHANGELOG.md | held | `7962e958` |
| P85 | `--redact`, `shownKeys=0` and `spark.sql.redaction.string.regex` keep key values out of the report and the event log. | docs/command-line.md; docs/spark.md | held (`shownKeys=0` only) | `95ac4e2a` |

## Writes in Spark SQL and in batches

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P86 | Any Parquet write that lies directly over the join gets evenjoin's writer and commit, and so promises 2, 4 and 5. | docs/spark.md; README.md "Limits" | held | `95ac4e2a` |
| P87 | A statement that a batch reports as committed has all its rows in its table. | docs/command-line.md (exit code 0, `batch`) | held | `95ac4e2a` |
| P88 | Adding the jar `evenjoin-resilience` and setting `spark.plugins` gives quick recovery, on each supported line of Spark. | docs/spark.md; docs/versions.md | held | `95ac4e2a` |

## Found in the documents later

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P89 | Within one application, a query that is evaluated again has its rows in the same partitions and order. | docs/spark.md | held | `95ac4e2a` |
| P90 | A write that reported success keeps its rows until a later overwrite replaces all of them. | docs/spark.md; requirements | held (batches on one table) | `55579248` |
| P91 | The command line refuses a Delta table as plain Parquet. | docs/command-line.md | held | `95ac4e2a` |
| P92 | A command that is reported as `already_committed` is the same job, SQL settings included. | docs/commit.md | held | `95ac4e2a` |
| P93 | A coordinator that returns with an old or empty disk catches up before it votes or serves. | docs/cluster.md | held (old and empty disks) | `f15b1c44` |
| P94 | Our cluster keeps three copies of each block. | docs/cluster.md | held | `95ac4e2a` |
| P95 | Dynamic allocation needs no setting of ours. | CHANGELOG.md; docs/platforms.md | held | `95ac4e2a` |
| P96 | A fresh clone passes `mvn verify`, on a busy machine too. | CONTRIBUTING.md | not checked | `7962e958` |
| P97 | A key on 3% of both full-size tables can be joined under a time window, outer joins included. | requirements; README.md "When one key is giant" | held at a reduced size; N4 broke it under dynamic allocation, and is mended | `7962e958` |
| P98 | Clients of one Connect server get their own results. | docs/spark.md "Many users, one application" | held (the case of Q19) | `55579248` |
| P99 | The command line obeys the site's settings, and gives the same result in YARN's cluster mode. | CHANGELOG.md; docs/platforms.md | held for the site's settings; YARN not checked | `f15b1c44` |

## Added by an earlier check

| | promise | source | verdict | when |
| --- | --- | --- | --- | --- |
| P100 | `--never-match` keeps and pads the rows of a placeholder, and the rows that a side's filter rejects are neither matched nor padded. | docs/command-line.md | held | `95ac4e2a` |
| P101 | `--validate` fails, naming a key, if a side marked 1 repeats one. | docs/command-line.md | held | `95ac4e2a` |
| P102 | `--overwrite` refuses a file, or a folder with subfolders or other files. | docs/commit.md | held | `95ac4e2a` |
| P103 | `--partition` writes that partition, and leaves the others alone. | docs/command-line.md | **broken** by [another spelling of a fraction or a date](../bug-new-partition-that-another-program-escaped.md) | `d523a7a9` |
| P104 | The `least_rows` of `explain` are certain. | docs/command-line.md | held | `95ac4e2a` |
| P105 | The page of `report` has no script. | docs/command-line.md | held | `95ac4e2a` |
| P106 | A batch that appends, or changes what it reads, does not start without a checkpoint. | docs/command-line.md | held | `95ac4e2a` |
| P107 | `--out-table` commits exactly one snapshot. The same command again does no work, and another is refused without `--overwrite`. | docs/iceberg.md | held | `95ac4e2a` |
| P108 | A job loses, with exit code 2, if its table changes during the job. | docs/iceberg.md | held | `f15b1c44` |
| P109 | An Iceberg input is its snapshot when the command starts, with its deletes respected. | docs/iceberg.md | held | `95ac4e2a` |
| P110 | A write to an Iceberg or Delta table checks its constraints on exactly the rows that are written, and deletes its files if it fails. | docs/table-formats.md | held | `95ac4e2a` |
| P111 | A join that evenjoin does not take keeps Spark's plan exactly, and the plan says why. | docs/spark.md | held | `95ac4e2a` |
| P112 | A query may overwrite its own input wherever Spark allows that. | docs/spark.md | held | `95ac4e2a` |
| P113 | An output on a file system that cannot commit atomically is refused before any work. | docs/commit.md | held | `95ac4e2a` |
| P114 | `cluster put` and `get` refuse a target that exists. | docs/cluster.md | held | `f15b1c44` |
| P115 | `cluster down` keeps the data. | docs/cluster.md | held | `f15b1c44` |
| P116 | Only `node init` creates a store, and never over another. | docs/cluster.md | held | `f15b1c44` |
| P117 | Under a site's Kerberos, no ticket, a wrong keytab or an expired token is `NOT_AUTHENTICATED`, and a job with a keytab outlasts its tokens. | docs/platforms.md | not checked | `7962e958` |

## The check of `55579248`

On 6 January 2027, on commit `55579248`, each run once. Every executor had two cores. Each node of our cluster, and each worker of a stock Spark, had a file system of its own, which could hang or lose power.
The left table had 300,000 to 1,000,000 rows, and the right one two fifths as many. Many joins had a setting that leads a small join down the path of a large one, such as `reportedMatchBytes=1`.

| cluster | seed | what ran | faults | violations |
| --- | --- | --- | --- | --- |
| ours, five workers | 810801 | 9 commands | 7: hung disks, freezes, and a power cut of every machine just after a commit | one job was late: see P47 |
| ours, three workers | 810803 | 10 commands, and 5 runs of two batches that share tables | 6: four paused drivers, safe mode, every data node frozen | none |
| ours, three workers | 810805 | 12 commands, and 5 runs of two such batches | 8: three killed or paused drivers, hung disks, the coordinator killed in a commit, a killed executor, a freeze | none |
| ours, three workers | 810807 | 4 commands | 1: most workers cut off | none |
| stock Spark 4.1, with Delta, Iceberg and speculation | 810802 | 27 statements of two clients | 18: frozen and killed executors, hung disks, lost power, damaged files | none |
| stock Spark 3.5, with the plugin and encrypted shuffles | 810804 | 39 statements of two clients | 20: those, cuts and a killed master | one `NOT_REPEATABLE` in a cached join over a salted side: [R13](../bug-r13-resource-profiles-and-reruns.md); a reader without the jar saw part of an append |
| stock Spark 4.3, with dynamic allocation and speculation | 810806 | 35 statements of two clients | 18: frozen and killed executors, a hung disk, cuts between workers, damaged files | none |

In these runs no committed result had a wrong or lost row. Most statements had a side that is deduplicated, cached, salted or joined, or has random values or generated ids; a result must then hold one computation of it.
Smaller scripts tried single promises, with the command line embedded and with one local Spark 4.1. Eleven cases that had shown bugs of 0.2 ran again, and in nine the bug was gone.
[W21](../bug-w21-reader-sees-part-of-a-write.md) still shows. The case of R11 still complains, since it averages over the three workers that stayed up; over all five, the ratio is 1.5.
The case of R10 ran twice: it timed out while the machine was busiest, and then passed.

Each of these was found by reading, and then shown on a stock Spark with the jar, by killing one executor of three. In each, a side comes out of a shuffle by a random salt, and our write commits without an error.

| | what happens | trigger | without the trigger |
| --- | --- | --- | --- |
| [N5](../bug-new-late-duplicate-hides-a-mixture.md) | 9% of the rows are lost, and nearly as many doubled. Once on Spark 3.5, where stock Spark was wrong too; not on 4.3. | Without adaptive execution, a second attempt of a map task ends after the first one's output has been read. | exact if the second attempt ends first |
| [N6](../bug-new-caches-that-were-not-watched.md) | 7% are lost, and as many doubled, on Spark 4.3. Stock Spark was exact, over a cache in memory. | The side is cached in memory only, or as an RDD, or is a lazy local checkpoint. | exact with the default cache, with none, and on 3.5 without the kill |
| [N7](../bug-new-broadcast-in-a-cache.md) | 4% are lost, and as many doubled, twice on Spark 3.5. On 4.3 the write failed with Spark's own error. | The side is a cache that is not yet filled, and has a broadcast of that shuffle. | exact without the cache |

**The limits of this check.** The runs are short, so *held* often rests on one or two cases. Two or three runs shared four cores of a busy machine,
so the verdicts on time are unsure. No run had three coordinators, a full or emptied disk, or an object store.

## The check of `47aa4e3c`

On 6 January 2027, on commit `47aa4e3c`, with the same recorder and checker and new seeds, each run once. The left table had 200,000 rows.

| cluster | seed | what ran | faults | violations |
| --- | --- | --- | --- | --- |
| ours, three coordinators and three workers | 910901 | 13 commands | 6: the active master killed twice, a killed name node, a worker cut off from the others, a worker's lost power, and a power cut of every machine just after a commit | none |
| stock Spark 4.3, with speculation | 910902 | 45 statements of two clients | 16: killed and frozen workers and executors, hung disks, lost power, cuts, a damaged file and a killed master | a reader without the jar saw part of an append to a table: [W21](../bug-w21-reader-sees-part-of-a-write.md) |

Every command and statement succeeded, and no committed result had a wrong or lost row. The highest load ratio was 1.61.

Reading the newest fixes gave three more cases. Each was shown twice on a stock Spark with the jar, by killing one executor of three, and was exact on 3.5 without the kill.

| what happens | trigger | stock Spark 3.5 |
| --- | --- | --- |
| The write fails with `NOT_REPEATABLE`, and so does a later join over the checkpoint, on 3.5 and 4.3. `b1b0de15` brought this in. | A reliable lazy checkpoint, with nothing random in it, is broadcast under a side. It is complete before the kill, which comes in a later stage. | exact |
| 4% of the rows are lost, and nearly as many doubled, on 3.5 and 4.3. | The side is a cache that is not yet filled, and has a broadcast of an RDD that comes out of a shuffle by a random salt. | wrong too |
| 4% and 8% are lost, and as many doubled, on 3.5. On 4.3 the write failed with Spark's own error. | The side is a lazy checkpoint of such a shuffle, and is partitioned by range. The kill comes while Spark samples it. | wrong too |

So on that commit the first case **broke** P4, and the other two P1 and P3; all three promises held in both fault runs. W21 still broke P2.
Committed results survived the power cut with three coordinators, and P52 held, though its 20 s were not timed.

**The limits of this check.** The two runs shared four cores of a busy machine with other work, so they say little about time. No run had a batch, a fault of the driver,
a lost majority, a full disk, a table format or an object store.

The last two cases [now fail with an explicit error](../bug-new-rdd-read-by-a-cache-or-a-range.md), and the first is a known issue.

## The check of `f15b1c44`

On 6 January 2027, each run once, with every node as its own process, in its own network namespace and on its own file system. The left table had 200,000 rows. DuckDB supplied the true results.

| cluster | seed | requests | faults | violations |
| --- | --- | --- | --- | --- |
| ours, three coordinators and three workers | 1341001 | 3 commands | 2: a coordinator's old disk, and a power cut of every machine | given up: the recorder had not forced the backup that it restored, and the power cut tore it |
| the same | 1341003 | 18 commands, with a race of overwrites and a batch | 12: three power cuts of every machine; every disk emptied in turn; the active name node frozen, cut off or emptied in an overwrite's commit; the master killed as Spark starts; a worker's broken disk, and an old one | none |
| ours, one coordinator and three workers | 1341004 | 13 commands, and 5 runs of two batches on one table | 12: broken and full disks, all disks full, a changed input, the coordinator killed as Spark starts, three killed or paused drivers | P57, once: see below |
| the same | 1341006 | 9 commands | 5: broken and full disks | none; but one job could not write for the 49 s that one disk was broken |
| stock Spark 4.3, with the plugin | 1341002 | 63 statements of two clients | 24: full, broken and emptied disks, killed executors and masters, freezes, cuts, damaged files | 7 statements failed, with an error, on a broken disk after another had been full: [a freed disk](../bug-new-freed-disk-counts-as-bad.md) |
| stock Spark 4.1, with Delta, Iceberg, speculation and encrypted shuffles | 1341005 | 26 statements of two clients | 16: killed and frozen executors, emptied disks, lost power, a damaged file | one `NOT_REPEATABLE` under Spark's own write: R13 |

No committed result had a wrong or lost row. Smaller scripts tried single promises: embedded, on a local cluster and on S3. 96 of the 117 promises were run. Six cases of old bugs ran again, and in all the bug was gone.

| | what happens | trigger | without the trigger |
| --- | --- | --- | --- |
| [a hung coordinator](../bug-new-hung-coordinator-kept-the-lead.md) | No other coordinator takes over, in two runs of two. One `join` hung for 300 s without an error; one failed after 67 s. | The disk of the leading one of three coordinators hangs. | If that machine freezes, another takes over in 9 s. |
| [a freed disk](../bug-new-freed-disk-counts-as-bad.md) | A write fails with `DISK_FULL` or `JOB_FAILED`, in the run 1341002 and in two of five runs of its script. | One disk of three is full, and is freed; within ten minutes another is full or broken. | The write under the first full disk commits. |

Separate trials of the same commit, aimed by reading its code, did get wrong rows. With no fault, [a new plan](../bug-new-shared-side-in-a-new-plan.md) and [a batch](../bug-new-batch-computed-a-cte-twice.md) computed a shared side twice,
[an index](../bug-new-index-over-a-broadcast-join.md) named other rows, and [a batch's second run](../bug-new-second-runs-that-were-misled.md) doubled an append. After one killed executor,
[two uses of a side disagreed](../bug-new-two-uses-after-a-loss.md), and [a cached checkpoint lost rows](../bug-new-other-jobs-complete-a-checkpoint.md). Those cases are mended, and [the journal](../README.md#bugs) has the rest.

**Not explained.** In 1341004, one worker's disk broke twice and then filled as a job ended. For the next 150 s every node served, but the recorder's wait for HDFS to have no block that lacks copies did not end; after a restart of the coordinator it did.
The results were whole. The logs were not kept, and 1341006 did not repeat it.
In 1341006, while one worker's disk was broken, HDFS found only one data node for new blocks, and a job waited until that disk was mended. Other disks had broken before. Two tries on new clusters did not repeat it.

**The limits of this check.** Two or three runs shared four cores of a busy machine, so they say little about time. *Held* often rests on one case. No run had five workers, a lost majority, Spark 3.5 or dynamic allocation.

## The check of `95ac4e2a`

On 6 January 2027, in the same way, with new seeds, each run once. Every run on a stock Spark drew sides that come out differently.

| cluster | seed | requests | faults | violations |
| --- | --- | --- | --- | --- |
| ours, one coordinator and five workers | 1517101 | 18 commands, six of them reports over a packed result | 11: a majority frozen, twice; killed workers and an executor, a frozen data node, cuts, two hung disks, an old disk, damaged files | none |
| ours, one coordinator and three workers | 1517102 | 8 commands, and 10 runs of batches, two at a time on one table | 9: three killed and five paused drivers, and one cut off | none |
| the same | 1517103 | 8 commands | 3: the coordinator cut off for 100 s between an overwrite's two renames; safe mode; every data node frozen | none |
| stock Spark 4.3, with dynamic allocation and speculation | 1517001 | 68 statements of two clients | 21: killed and frozen executors, cuts, lost power, damaged files | a reader without the jar saw part of an append, twice: W21 |
| stock Spark 3.5, with the plugin and encrypted shuffles | 1517002 | 77 statements of two clients | 20: killed executors, workers and masters, freezes, cuts, lost power, damaged files | 3 joins that Spark was caching failed, with an error: two with `NOT_REPEATABLE` (R13), one with "Stream is corrupted" after flipped bits |
| stock Spark 4.1, with Delta, Iceberg and speculation | 1517003 | 47 statements of two clients | 20: killed and frozen executors, emptied disks, lost power, damaged files | none |

In these runs no committed result had a wrong or lost row, and the load ratio on a stock Spark was 1.68 at most. The 33 small cases of single promises held, and a coordinator with a hung disk gave up the lead in 29 to 34 s.

But none of these runs truncated a file. Of two shorter ones on `a0211b6d`, with the seeds 1500001 and 1500002, the first did, and Spark's write of a cached join had 761,822 rows of 804,648.
That is [a truncated cache](../bug-new-truncated-cache-of-the-user.md). It still shows, also under our commit, and stock Spark loses exactly as many rows.
Separate trials also found [a rerun that keeps later rows](../bug-new-rerun-keeps-later-rows.md), and [a sound query that now fails](../bug-new-two-uses-after-a-loss.md) after a loss.

**The limits of this check.** Three or four runs shared eight cores of a busy machine, so they say little about time. The errors of P49 and P55 came 158 and 167 s after their commands began.
No run had an object store or a full disk. Two small changes of the code came later: one to the reruns of overwrites, and one to aggregates beside a subquery.

Two more runs on that commit had no wrong or lost row either. Seed 1517104 had three coordinators, 11 commands and 5 faults, and no violation. Seed 1517004 had a stock Spark 4.3 with the plugin,
119 statements and 26 faults. It met R13 twice and W21 once, and one write of a cached, salted side failed with Spark's own error.

## The check of `d523a7a9`

This commit has the last change of the code. Each run had three workers.

| cluster | seed | requests | faults | violations |
| --- | --- | --- | --- | --- |
| stock Spark 4.3 | 1537201 | 45 statements | 15: killed and frozen executors, and killed workers | two lazy joins with generated ids failed with `NOT_REPEATABLE`: R13 |
| ours | 1537202 | 12 commands | 5: a killed and a frozen worker, lost power of a worker and of the coordinator, a paused driver | none |

No committed result had a wrong or lost row, and the load ratio was 1.65 at most. A separate trial broke P103.

## The check of the new placement rule and the one write path

On 8 January 2027, with the fault harness and new seeds, each run once. The seed 810153 was picked beforehand, because its schedule freezes a driver twice and kills one.

| commit | run | seed | requests | faults | highest load ratio | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `7941da2a` | `faults run`, three workers | 680621 | 21 jobs, 11 faulted; 199 reads | power loss of every machine with one disk emptied, a cut, a killed majority, racing overwrites, a killed and a terminated driver, a worker's power loss | 1.50 | none |
| `eea4a292` | `faults run`, five workers | 810153 | 22 jobs, 12 faulted; 161 reads | a driver frozen in its commit while another client raced it, one frozen while routing, a killed batch, a cut, two workers lost in turn, three slow workers | 1.60 | none |
| `eea4a292` | `faults sql`, three workers, no control | 358976 | 7 statements, 4 faulted; 7 reads | three drivers killed between two renames and run again; every machine killed in turn | 1.12 | none |

| promise | what it says | checks, all kept |
| --- | --- | --- |
| 1. Exact | A committed job holds every row of the true result once. | `EXACT` |
| 2. All or nothing | Readers see nothing or the whole result. | `ALL_OR_NOTHING`, `ONE_WINNER` |
| 3. Faults cost only time | A minority's faults only delay a job, and too few machines are an explicit error. | `SURVIVES_MINORITY`, `BOUNDED_DELAY`, `GOES_ON`, `EXPLICIT_FAILURE`. Without a majority, two jobs ended with exit code 4 after 65 and 72 s. |
| 4. Durable | A result survives the crash and restart of any one machine. | `DURABLE` |
| 5. Even | No worker has over twice the average load. | `EVEN_LOAD`. [Where most workers come and go](../workers-are-places.md#what-is-left), less is promised. |

**The limits of this check.** The runs were short, on eight cores of a very busy machine. The statements met no frozen executor and had no slow reader. No overwrite was paused and woken after another had won, and no batch was paused.
No run had three coordinators, Spark 3.5 or an object store. The run on `7941da2a` missed [a stall of two minutes](../workers-are-places.md#what-a-second-look-found) that this commit had, and that reading the code found.

## A short repeat on `56044954`

Each run kept all 17 checks. They are small, and the faults of the first all struck while a job was starting.

| run | seed | faults | highest load ratio |
| --- | --- | --- | --- |
| `faults run`, three workers | 771203 | two kills, a power loss and an emptied disk, in three jobs | 1.06 |
| `faults sql`, no control | 550917 | four kills in five statements, while routing or halfway | 1.17 |

## The check of 0.3, before its last fixes

On 8 January 2027, on `659102f4` with `silenceSeconds`, `speculation` and `smallestEncodings` on. Every node had its own process and network namespace, DuckDB supplied the true results, and each seed ran once.
The two seeds of `faults run` were picked beforehand, for schedules that aim at routing and joining. The runs on a stock Spark had no plugin from SQL, and most set `silenceSeconds=2`.

| run | seed | requests (struck) | where the faults struck | highest load ratio |
| --- | --- | --- | --- | --- |
| `faults run`, five workers: a paused driver, hidden input, cut, frozen and flapping workers, a killed coordinator | 2153432 | 16 (12) | `join 1` 3, `profile` 1, the start or the wait for a turn 8; the last includes a batch and an SQL write, whose faults were aimed at routing | 1.69 |
| `faults run`, three workers: a power cut of every machine with one disk emptied, a paused driver | 3031037 | 6 (3) | after the commit 2, the start 1 | 1.15 |
| `faults sql`, no control | 203105 | 11 (7) | routing 4, halfway 2, `profile` 1; also a driver killed in its commit | 1.05 |
| stock Spark 4.3 with `spark.jars`, five executors of two cores (three in the second run): frozen or cut off | 203101, 203102 | 7 (5) | `join 1` 3, `route 1` 1, `build` 1 | 1.23 |
| the same with the three fixes below: also slow, killed, or pausing in turn | 203103, 203107 | 32 (30) | `join 1` 14, `route 1` 13, `probe` 2, Spark's reading of the join 1 | 1.71 |
| stock Spark 3.5 with the fixes, Kryo, dynamic allocation and three busy clients | 203106 | 13 (1) | `profile`, beside another client's write | 1.63 |
| the command line on a stock Spark: `look-back` under its window, also in waves; `enrichment` with a killed driver and a run id | 203104 | 5 (3) | `route 1` and then `join 1` 2, `join 1` 1 | 1.45 |

Of these 90 requests, none had a wrong or lost row, and each run of the harness kept all 17 checks. The runs 203101 and 203102 were stopped to try the fixes, each with one more statement unfinished.

### The new promises

| | promise | source | verdict |
| --- | --- | --- | --- |
| P118 | After a driver's death, the same command takes its finished files over, and the result is exact. | docs/long-jobs.md | held on a local disk (442,602 rows of 1,201,352 were resumed) |
| P119 | A driver that wakes after another has taken its work over adds nothing. | docs/long-jobs.md | not checked: one paused job had a window, which does not resume, and the other had committed |
| P120 | A retry with the same run id completes the run, or does nothing if that has committed. | docs/recovery.md | held, on unchanged inputs |
| P121 | A write in waves keeps the five promises. | docs/long-jobs.md | held; no disk was really short |
| P122 | A streamed join keeps them, with copied chunks too. | docs/guarantees.md | **broken** by a failure without any fault; held after the fix |
| P123 | If most workers come late or leave early, each is held to twice its share by available time. | docs/load-and-faults.md | not checked; under a minority's faults the reported figure was 1.30 at most |
| P124 | Without the plugin, a join goes on without a silent executor, and runs overdue tasks again. | docs/settings.md | **broken** by a stall, which is fixed; see also below |
| P125 | Reading HDFS and writing the smallest encodings change no row. | docs/settings.md | held |

### What broke

- [A streamed join failed](../bug-new-streamed-join-misses-its-own-jar.md) on a cluster that got the jar with `--jars`. That is fixed.
- [A pause made a join start over, and attempts that had lost hid a stall](../silent-workers.md#what-an-independent-check-found). Both are fixed.
- **P21:** under a run id, an append that creates its folder is not atomic, and a reader listed a part of its files. The plan says so. Without an id, the same append is all or nothing.
- Two jobs of 203107 waited out a fault of 40 s in spite of `silenceSeconds`. Two other executors had just come back from a cut, and their first tasks ended only with the fault.
  They were probably fetching Spark's broadcast of the task from a silent executor. That was not confirmed.

### The tests that replace old cases of uneven load

This was checked by reading only. [Their replacements](../old-load-cases.md) test the present rule, which by default promises less than the scripts asked, and the old bound under `acceptUnevenLoad=false`.
The two in `StageClaimsTest` cover less than the scripts did: one stage on a simulated clock, without routing or real executors. The test of the filter bounds the rows that a task routes, and not a worker's whole load.
The harness's rule for resumed rows (`a278e0d8`) only adds conditions, and so is stricter than before.

**The limits of this check.** The machine had up to five runnable threads for each core, and its clock jumped several times, so the runs say little about time.
No run had three coordinators, a lost majority, a full or damaged disk, a table format or an object store.

## The repeated check of 0.3

On 8 January 2027, with the new defaults. Every node had its own process and network namespace, DuckDB supplied the true results, and each seed ran once.
The seeds 2242047 and 2235247 were picked beforehand for their schedules. The runs on a stock Spark 4.3 used a separate recorder, which wrote to a local disk, polled each output folder, and compared a hash of all columns.
They had no plugin from SQL, and their load ratios are those of the manifests, in rows. The table names the settings of evenjoin that were given; some of the harness's queries have their own.

| commit | run | seed | requests (struck) | faults | highest load ratio |
| --- | --- | --- | --- | --- | --- |
| `9c368491` | `faults sql`, no control, sides that Spark computes | 221001 | 8 (8) | one, two or all three workers killed | 1.03 |
| | SQL over a randomly salted side: plain, grouped, cached, checkpointed, as an RDD | 221002 | 18 (12) | killed executors, emptied disks | 1.54 |
| | SQL: six logs, a partitioned write, writes over Spark's operators | 221003 | 26 (15) | killed, frozen, cut and slow workers; a killed master | 1.58 |
| `51fa5bbf` | `faults run`, five workers, nested tables | 2242047 | 22 (15) | a lost majority, a frozen coordinator, a cut driver, cuts, power losses | 1.58 |
| | `faults run`, three workers, scale 10 | 2235247 | 13 (4) | drivers killed, frozen and cut off as they began to commit | 1.14 |
| | `faults run`, five workers, `resume=always` | 225301 | 16 (14) | slow workers, cuts and power losses, also between rounds | 1.68 |
| | SQL, five executors: streamed, keys first, shuffled, nested | 223501 | 39 (28) | up to two killed, frozen, cut or slow workers; a killed master | 1.91 |
| | the command line on a stock Spark: keys first, nested, streamed with copied chunks | 224901 | 30 (19) | the same kinds on one worker of three; killed and paused drivers | 1.68 |
| `fceebe7f` | SQL, five executors, streamed | 233401 | 9 (7) | freezes aimed at the wait below; a slow worker | 1.50 |
| | SQL: writes over a window, a sort and an aggregate, now with even waves | 233402 | 12 (8) | killed and slow workers; a killed master | none reported |
| | SQL, `waves=3` | 233403 | 12 (6) | killed, frozen, cut and slow workers | 1.59 |

`fceebe7f` is `3f5d6261` with the change to `SilentWorkers` that is described below. No result that was compared had a wrong or lost row, and each run of the harness kept all 17 checks.
In 2242047 and 225301, 21 of the 29 struck jobs were starting or waiting for their turn. On a stock Spark, the faults that are counted struck after the statement's first stage had begun.

| promise | verdict |
| --- | --- |
| 1. Exact; 2. All or nothing | held |
| 3. Faults cost only time | held. Without a majority, two jobs ended with exit code 4 after 76 and 88 s. |
| 4. Durable | held, through one power loss of every machine with one disk emptied |
| 5. Even | held |
| P47, a minority costs at most the calm time again plus 60 s | held on the command line. Five SQL statements without the plugin were later: three by the wait below, and two in Spark's own stages (125 and 131 s), which the manual excepts. |
| P118, resuming | held on HDFS: one job took over 5,096,276 rows of 37,797,883, and another all of its 36,311,731 |
| P119, a replaced driver adds nothing | held for one driver that was cut off. The paused drivers that woke had not had their work taken over. |
| P121, waves; P122, streamed joins; P125, the smallest encodings | held |
| P124, a join goes on without a silent executor | **broken**, and still open |

### A join can wait for a silent executor

Five streamed joins from SQL, on five executors, took 75 to 127 s. Without faults they took 8 to 25 s. Each had lost two executors, of which at least one was frozen or cut off near the end of routing.
The join noticed the silence after about 10 s, and ran those map tasks again. The other executors then declined the last of them, until Spark's master dropped the silent worker or a new executor came. The rows were exact.

On `51fa5bbf`, Spark had given one of those tasks to the silent executor. That kept the stall timer from running, and the declined attempts kept `SilentWorkers` from submitting the stage again.
`fceebe7f` leaves young attempts out of that test, and the stage is now submitted again within 2 s. The guess that `StallPolicy` would then end the wait was wrong.
In three of the seven struck jobs of 233401, the new submission declined its four tasks for 59 to 102 s. The cause was not found. Telling `WorkerPool` which executors are silent has not been tried.

### The limits of this check

- In 233403, two kills of a driver came after its commit. The recorder flagged a partial read, because it knew only the rerun's files. The record shows nothing, then one list of the first run's files, then the rerun's. The first runs' rows were not compared.
- One more run, 221004, ended at its first request through a bug in the recorder.
- Copied chunks were confirmed only on the command line, for flat columns, by the result's codecs. The streamed joins from SQL had smaller executors, and wrote only zstd.
- On `fceebe7f` neither the harness nor the command line ran.
- No run had three coordinators, a full or damaged disk, dynamic allocation, Spark 3.5, a table format or an object store. P123 and run ids were not tried. The machine was very busy, so the runs say little about time.
