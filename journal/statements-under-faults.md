# Statements under faults, with a stock Spark as the control

**Decision.** `faults sql` runs a statement on Spark's own daemons with our jar, and then without it, under the same fault.
A listener in the driver aims the fault at the same stage of both. DuckDB says what is right, and only the control's failure excuses ours.
It finds five defects of 0.1 that over 1,000 faulted jobs of [the first harness](fault-harness.md) had not.

## The problem

Independent tests broke 0.1 within the promises. We held the README, the docs and their reports against what the harness tried:

| promised | what the harness tried | now |
| --- | --- | --- |
| `evenjoin sql` outlives a minority, in bounded time | nothing | `SQL_COMMAND` |
| one jar and one setting suffice | Spark SQL had all of the command line's settings, and our classes on its executors | Spark's own daemons and defaults |
| a join hands other operators exactly its rows | counts and sums, struck by the clock | aggregates, a slow expression, `INSERT OVERWRITE` |
| any side will do | only Parquet files, which give the same rows in the same order each time | six sides that come out of a shuffle |
| the jar fails no job that Spark finishes | only the loss of a minority, with nothing to compare with | one, all but one or all executors; decommissioning, exclusion, dynamic allocation |
| what a reader sees of an overwrite | flat folders, under a reader that lists in a millisecond | flat and partitioned, under one that takes 200 ms |
| a result is of one version of its inputs | inputs never changed | files renamed over the input |

Still not tried here: appends whose driver dies, Iceberg's REST catalog, encrypted spill files, hostile keys, errors under ANSI
mode, and the load inside Spark SQL. Each has tests of the engine's authors only.

## Options

**Where the stock Spark runs.** evenjoin's own workers put our jars on every executor's class path, and Spark's `local-cluster`
has no machine to cut off or fill up. So Spark's master and workers get network namespaces and disks of their own. They hold no
data: if two of three machines took their data nodes along, the control would fail too, and excuse everything. A run takes 6 to
9 GB.

**When to strike.** Spark SQL prints no progress, and the clock will not do: on a busy machine a statement took 25 to 50 s when
calm, of which the stage that consumes the join took a few. A UDF that reports from the executors cannot be registered in
`evenjoin sql`, and `reflect` is not deterministic and so would change the plan. A `SparkListener` sees each stage's RDDs and the
operator that made each, in both engines. Each run's summary counts the stages that were struck and what Spark did about it, so a
fault that missed shows.

**How to make small tables count as large.** The hint `EVENJOIN` was our first choice. But with the hint a user accepts that an
unrepeatable side may fail the query, so it would have tested a weaker promise. `spark.sql.sources.fileCompressionFactor` would
also inflate the sizes that our planner and our refusal use. We set `spark.evenjoin.minJoinBytes=0` and turn broadcasts off, and
the two engines get the same text.

**What is right.** The control's rows are no reference, since Spark promises little for ids that are made again. In one of two
such writes it gave up ("cannot rollback the ResultStage"), where 0.1 started over and was right. So we must have DuckDB's rows,
whatever the control does. A sum of doubles is compared to the cent, and ids by counting: each click must have one, and each id
one click.

**Which failures are excused.** At first a control that failed too excused any failure, and nothing else did. That was wrong both ways, because whether
a rerun differs is chance: a statement that had fallen back to Spark failed in 9 of 25 runs with the jar and in 9 without, each time by itself. Now no statement
falls back, and `NOT_REPEATABLE` is judged by the statement alone. It is right only where the docs allow it, and where Spark did run a stage again after a fault.
Everywhere else it is a violation even if the control failed. Four more sides deduplicate rows that tie and differ; an old seed needs the first seven in `--sides`.

**A command of its own,** and not more scenarios of `faults run`: it needs other machines and no calm first episode, and old seeds
keep their schedules. The two share the testbed, readers, history and checker.

## The runs

Each is `harness/run faults sql --seed N --episodes E` with these options. Starting takes 30 to 40 s. An episode took 45 to 170 s
at a load average of 20 to 115 on 32 cores, and 15 to 35 s if it replaced an input.

| commit | N | E | options | found |
| --- | --- | --- | --- | --- |
| 0.1 | 1 | 1 | `--scenarios SQL_COMMAND --sinks SLOW_EXPRESSION --sides GROUPED` | no end in 300 s after one kill; the control took 39 s |
| 0.1 | 2090 | 5 | those of `.ci/faults` | `TOO_FEW_MACHINES` on one executor; `INPUT_CHANGED` for `DISTINCT` sides; a mix of two inputs; partial reads in 4 of 5 overwrites |
| `0662e3a` | 101 | 8 | none; an earlier schedule, with the hint | the mix and the partial reads, whose fixes came later |
| `0662e3a` | 102 | 8 | `--scenarios LOST_EXECUTORS,SHRINKING,SQL_COMMAND,DECOMMISSIONING --sides DISTINCT,GROUPED,SUMMED,REPARTITIONED,NUMBERED,RANKED` | nothing |
| `848c0e1` | 2090 | 5 | those of `.ci/faults` | nothing |
| `5c04528` | 103 | 10 | none | a report's join was left to Spark for a sum of doubles that our rewrite had added |
| `5c04528` | 104 | 8 | `--scenarios LOST_EXECUTORS,SHRINKING,EXCLUSION,ALL_EXECUTORS,CHANGING_INPUT,DYNAMIC_ALLOCATION --sides NUMBERED,SUMMED,REPARTITIONED,GROUPED --sinks WRITE,INSERT_OVERWRITE` | nothing |
| `5c04528` | 105 | 8 | `--scenarios CHANGING_INPUT` | nothing: all eight said `INPUT_CHANGED` |
| `1b0034d` | 2401 | 8 | `--scenarios LOST_EXECUTORS,SHRINKING --sides ROW_NUMBER,DROP_DUPLICATES,MAX_BY,LAG,SUMMED --sinks SLOW_EXPRESSION,WRITE,INSERT_OVERWRITE` | no wrong row, but [three `NOT_REPEATABLE`](repeatable-sides.md#making-a-difference-rarer) where the control finished |
| `ddd53dc` | 2401 | 8 | the same | nothing: all eight exact, and one control failed |
| `ddd53dc` | 2402 | 6 | `--scenarios LOST_EXECUTORS,SHRINKING,ALL_EXECUTORS,SQL_COMMAND,DECOMMISSIONING --sides ROW_NUMBER,DROP_DUPLICATES,MAX_BY,LAG,DISTINCT` | a hang: every executor declined a stage's last task, which `e0f8383` mends. The run was stopped before its rows were checked. |
| about `61f7cca` | 2402 | 6 | the same; new sinks changed the last three episodes | nothing |

No time is promised with only the jar, but one difference stood out. With an executor excluded, we took 56, 64 and 75 s at
`5c04528`, and the control 28, 28 and 33. The log of one shows pauses of about 7 s in each stage, probably for tasks that still
prefer that executor.

**Wrong guesses.**

- We expected any seed to find the defects of 0.1. In two runs of an earlier schedule, five of six faults were freezes, partitions
  or early kills, which 0.1 survives. The seeds above that find a defect were picked beforehand, for a schedule that kills a
  machine while the join's rows are consumed.
- A fault in the first 1.5 s of the last stage often comes before any task has ended, since the executors' code is still cold.
  Then nothing is half done. Half of those faults now wait until half of the tasks have ended.
- We hoped to see duplicate ids committed by 0.1, whose map tasks checked only keys. Two tries did not provoke it, so that check
  has failed only in its unit test.
