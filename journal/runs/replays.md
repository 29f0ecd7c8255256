# The seeds that had failed, and random batches with a metastore

All of this ran on 6 January 2027, on four cores of a busy machine, each once.

## Fault runs

These ran on `55579248`. A whole seed takes half an hour, so a copy of the harness ran only the calm first episode and the one that had failed, with the seed's tables and the usual checks.
**No check was broken.**

| seed | options of `harness/run faults run` | episode | what had failed | seconds now | calm seconds |
| --- | --- | --- | --- | --- | --- |
| 412 | | 9 | a report over a packed result took 94 s | 40, and 33 when repeated | 28, 36 |
| 771006 | | 25 | such a report took 87 s | 35 | 25, 34 |
| 771119 | `--workers 3` | 3 | such a report took over 70 s | 27, and 26 when repeated | 21, 27 |
| 49001 | `--scenarios MINORITY,SLOW_WORKERS,BLACKOUT,HUNG_DISK,DRIVER` | 4 | a hung disk made a job take 129 s | 59, 62 | 37, 41 |
| 50004 | `--workers 3` | 5 | a hung disk made a job take 175 s | 44, 61 | 19, 24 |

[The audit](audits-0.2.md#what-was-flagged) did not record the options of the first three. We took those under which the schedule has such a report earliest, trying the defaults first, so they may not be the ones that failed.

Four seeds cannot be replayed. Scripts that make the same fault on purpose ran in their place, on the same commit.

| seed | why not | the fault | outcome |
| --- | --- | --- | --- |
| 771004 | Its options are lost. No default schedule for 3, 5 or 10 workers has that fault. | The only coordinator dies while Spark starts. | committed after 66 s |
| 773002 | It ran on separate machines. | All five workers restart, and two come back late. | a load ratio of 1.74 |
| 774005 | likewise | Two of five workers are replaced, and the rest are slow. | 1.50. Over only the three that stayed, which is [how 0.2 averaged](../bug-r11-workers-that-start-late-or-return.md), it is 2.25. |
| 200108 | Its script was not kept. | Two overwrites at once on a store without renames | They no longer both succeed and leave both results. This is a sibling; for the seed's own case, see [W8](../bug-w08-two-overwrites-on-a-store.md). |

**Not replayed:** the other seeds that the harness ever flagged, such as 771009, 773003, 773007, 91007 and those of 0.1, and the scripts' seeds 200101, 200201 and 610602 to 610608.
[The release audit](audits-0.2.md#the-release-audit-on-virtual-machines) replayed the 34 older ones, before the fixes that followed 0.2.0.

## Random tests

These ran on `b5f1cafc`, and all passed.

| test | seeds | |
| --- | --- | --- |
| `WorstLoadTest`, climbs of 15 steps | 1000004, 1000263, 1000415, 1000468, 1000639, 1000725 | The highest ratio was 1.71. |
| `SqlFuzzTest` | 8100027, 8100201, 20430174, 23350086, 23430090, 24430057 | on Spark 4.3, and 23350086 on 3.5 too |
| `ProjectionFuzzTest` | 77109, 22350036 | on Spark 4.3, and 22350036 on 3.5 too |

The generators have changed, so a seed need not give its old queries. For 8100027 and 8100201 it does not, and they say nothing of [Q14](../bug-q14-fails-where-spark-finishes.md).

## Random batches with a metastore

A script, which is not kept, took batches of 20 lines from `RandomBatch`, and ran them on our cluster of three workers, with HDFS and a Hive 2.3 metastore as a server of its own.
Each driver had a working folder and a `/tmp` that no other process could see. In the batches with an odd number, new tables were `STORED AS PARQUET` or `STORED AS ORC` in place of `USING`.

Each batch ran four times with one checkpoint. The first driver was killed and the second paused, each up to 2.5 s after one of its first commits. The third ran meanwhile, and then the second woke.
The fourth copied all tables and folders into one result, which was compared with that of the same lines, one by one, in a stock Spark 4.3 with Hive.

| batch | commit | the third driver | rows | against Spark |
| --- | --- | --- | --- | --- |
| 0, 1 | `55579248` | had the paused one's host name, and so gave up with "Another batch is running" | 306, 123 | equal |
| 2, 3 | `55579248` | had another name, took the checkpoint over, and finished | 346, 723 | equal |
| 4, 5, 7 | `b5f1cafc` | likewise | 210, 512, 216 | equal |

The first attempt at batch 0 found that [a join line was refused](../bug-new-join-line-after-a-new-table.md) the folder of a table. So on `55579248` the join lines read a copy of it. No worker failed, and the metastore did not.

## Surefire's hang

Surefire once did not end after `InterruptedAppendTest`. No dump was kept, it did not happen again, and **the cause is not known.** Trials with Surefire 3.5.3 rule some causes out:

- A thread that outlives the tests, or a shutdown hook that hangs, delays it by 30 s at most. In a dump from that class's last seconds, every thread of Spark's and ours was a daemon.
- A child process holds it until the child ends, but only one that has inherited the fork's output. Samples during the class showed no child. No test passes that output on.

The class took 466 s on those cores, and prints nothing meanwhile.

A later hang, after `HdfsCommitTest` on a crowded machine, was dumped. The shell through which Surefire starts a fork had died, while the fork's JVM lived on. Maven had stopped reading the fork's events,
so the fork waited forever for its next class. We did not find what ended the shell, nor whether the first hang had the same cause.

**Why it was slow.** On Spark 4.1 and four busy cores it took 644 s, for 74 cases. The median case took 8 s and the longest 19 s. In its first 301 s the fork used 324 CPU seconds, and the collector 3.4 s. So it was working, and we saw no stall.
The class makes a session for each write and each read, and in a third of 60 stack dumps it was inferring the schemas of the same two tables for one. `TestSessions` now infers them once. The class then took 317 s, in one run under another load.
Surefire ended at once after both runs.


## The scripts that first showed the bugs of 0.2.0

All 149 ran once on `f15b1c44`, three at a time on four cores of a busy machine. In 135 the bug was gone.

| the others | why |
| --- | --- |
| four still complain | [W21](../bug-w21-reader-sees-part-of-a-write.md); [R9](../bug-r09-one-scan-task-has-most-of-a-side.md), with a gzip file, and with a filter whose count in the script is faulty; and [R11](../bug-r11-workers-that-start-late-or-return.md) twice: 2.65 with unannounced workers, and one case that averages as 0.2 did, and has 1.5 over all workers |
| six cannot set their case up | They watch or probe HDFS without a login, or over plain HTTP. |
| four ran out of time, or missed their moment | They ran again on `95ac4e2a`, with more cores, and those bugs were gone. That of M2 ran out of its 85 s once more, at a load average of 130, and then took 58 s at one of 60. |

The case of M2 at its full size, 12 billion rows, gave the right refusal after 228 minutes of CPU time. That took 24 minutes on the busy machine, so its script's limit of 10 minutes was lifted for that run.
