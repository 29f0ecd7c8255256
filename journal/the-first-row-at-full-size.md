# The first row at full size

**Decision.** Opening an HDFS file takes one call, and a scan keeps its open files for a minute. One stage reads all footers and small dictionaries, on the files' own hosts. The command line plans on 16 footers while the
executors start. From 2,049 splits on, a task of the profile samples several.

**On 96 machines with 24,960 files, routing begins after 16 to 20 s, where it took 25 to 28. The goal of 15 s is missed, and 400 machines were not tried.** Two stages before the scan still grow with a machine's share of the input.

## The problem

At full size, no row moved for 77 s, and the tasks mostly waited for the name node. Every file was opened four times before the scan: for the table's schema, for the scan's sizes, for its dictionaries, and for the sample.
Each opening took two calls, since the check of the file's version listed it again. The tasks that read footers had no preferred host.

## The questions for a cluster

One machine has no cold connections between hosts, so it cannot answer these:

1. With the full size's number of files, and its bytes for each machine, when does routing begin before and after these changes?
2. How many calls a second does the name node answer there, and do more reading threads help?
3. What fills the time until the executors have started, and between the stages?

## The method

96 virtual machines of two cores were workers, and one of eight cores had the coordinator and the driver. Their processors differ, and their network uses their cores. The cluster cost 106 core-hours.

    bin/evenjoin node init --dir /opt/node                                                                          # on a
    bin/evenjoin node coordinator --dir /opt/node --host a --coordinators a --copies 2 --secret-file /opt/secret    # on a
    bin/evenjoin node worker --dir /opt/node --host w1 --coordinators a --copies 2 --secret-file /opt/secret        # on each worker
    bin/evenjoin generate many.sql --scale 480 --seed 71301 --out /n --cluster /opt/node
    EVENJOIN_HEAP=8g bin/evenjoin join /n/left /n/right --on device_id --how full --out /o/1 --cluster /opt/node

`many.sql` is `nightly` with seven row groups in a left file, and three of 90,112 rows in a right one. That gives 273 GB in 24,960 files: the full size's bytes for each machine, in five times its files for each machine.
`look-back` had scale 200, seed 71302 and one row group in a file, which is under half of a machine's bytes at full size.

Old is 0.4.0. New has these changes, and the main branch of that hour. They ran in blocks, in turn, on the same daemons, with our jars exchanged in between. Each time is a cold process, from its start to the first task of `route 1`,
or of `keys` for the look-back. It comes from Spark's event log, or for the look-back from the progress line. Most jobs were stopped there. The calls are the name node's own counts. Every run is shown.

| seconds until routing | old | new |
| --- | --- | --- |
| `nightly` | 25.4, 28.1, 27.3 | 16.3, 16.4, 19.8, 19.1 |
| the same in 5,376 splits, about as many as at full size (`maxTaskRows=2500000`) | 35.5 | 20.7 |
| the same as `CREATE TABLE AS` in a batch | 31.1 | 25.0, and 27.4 while its threads were sampled |
| `look-back` | 19.2, 24.4 | 14.5, 21.2, 16.8 |

| calls to the name node, `nightly` | old | new |
| --- | --- | --- |
| `getBlockLocations` until routing; in the whole job | 88,205; 114,424 | 29,045; 34,829 |
| `getListing` until routing; in the whole job | 88,262; 114,551 | 86; 156 |
| both, for each file, in the whole job | 9.2 | 1.4 |
| the CPU seconds of its handlers and its reader until routing | 26 | 7 |

One job of each version ran to its end. Both had 597,508,412,554 rows, and load ratios of 1.45 and 1.46. `verify` of a 200th of the keys was stopped after 150 s, so neither result is verified.
**The new job was no shorter.** Its routing ended at 58 s in place of 65, but its `join 1` took 123 s in place of 117, and it had a second round of 1.6 s where the old one had none. So the last stage ended at 183 s, and the old one's at 182.
Both samples read the same 15,654 MB, and each job draws its own seed. One pair of runs cannot show whether those differences are chance.

## What each change gains

They were not timed one at a time. Each shortens other stages, so this is from the stages of the runs above.

| change | old | new |
| --- | --- | --- |
| The version comes from the open stream's last block (`FileVersion.isReadBy`). | one `getListing` for each opening | none |
| A scan keeps its streams (`StreamReuse`), and every stage prefers the same host (`FileHomes`). | 4.6 openings reach the name node for each file | 1.4; the rest are reads on another machine |
| One stage of footers for both the schema and the scan (`EarlyPlan`) | 12.3 and 13.5 s | 6.1 to 7.0 s, with the dictionaries |
| Dictionaries are seen in that stage, so `profile` has nothing to measure. | `profile` 7.5 and 9.1 s | 3.7 to 4.6 s |
| Several splits in one task (`SampleGroups`), with 5,376 splits | `measure` 6.7, `profile` 6.6, merging 3.3 s | one stage of 7.3 s |
| The workers take tables from 2,000 files on, not 10,000. | the look-back's profile began at 10.2 and 14.3 s | 10.0, 15.7 and 11.4 s, with the left dictionaries seen |

A small job on one quiet machine of 32 cores is unchanged. Three cold joins of `nightly` 0.05 took 10.95 s together before (10.52 to 11.28) and 10.79 s after (10.57 to 10.97), in five runs each, in turn.

## Why the name node was slow

It was asked too often. A call cost it 0.15 to 0.18 ms of CPU, of which nearly a quarter is on its one reading thread. Four of five stacks of that thread at work were in Java's Kerberos cipher, which looks its algorithms up again for every message.
One client with 32 threads got 12,600 and then 20,700 answers a second on the cluster, and 13,200 on one machine. Audit logs were already off, and the collector took 0.15 s in 15.
By the counts above, the full size made about 150,000 calls before the scan, on a host that took up to half of its cores. We did not reproduce that rate. Tasks now wait for it for 1% of `profile`, so more reading threads were not tried.

**Wrong guess: access times.** An input that is over an hour old makes each opening write to the edit log. On one busy machine, a call that always did so cost 0.18 to 0.54 ms of CPU, and one that never did 0.16 to 0.24, in four runs each. The setting is unchanged.

## What stands in the way of 15 s

A run of 16.4 s, in which the driver's threads were sampled:

| from second | | |
| --- | --- | --- |
| 0 | the start | The context is up at 1.3 s, and the last executor at 4.2. The driver lists and plans until 4.1. It lists each table twice, once for files that an overwrite has set aside. |
| 4.5 | footers | Nine tenths of the tasks have ended at 8.8 s. The rest is the slowest machine. |
| 10.6 | the driver makes the splits | |
| 11.4 | `profile` | It reads an eighth of the keys. Nine tenths have ended at 14.0 s. |
| 15.1 | `disks` and `sizes` | They could run beside the profile. |

The 13 s of the start at full size did not show here, with a quarter of the executors. A statement in SQL begins its footers only at 12.8 s. Spark lists the two tables in turn and runs a job for each schema, until 8.5 s. Our guards of readers and the files' versions then list them again.

## Options that lost, or were not built

- **Mappers that read their own footers, with splits by stored bytes.** That was the plan, and it would save the stage of 6 s, or less with a fifth of the files for each machine. It was judged on paper. Stored bytes do not bound rows or decoded bytes,
  so [the load bound](bug-r09-one-scan-task-has-most-of-a-side.md) would rest on a start from the beginning, and so would a file with another schema. Keys first, streamed joins and resuming also count on each split's exact rows.
- **A sample of bounded size.** A key is hot from a sixteenth of a core's share, which at full size is under two files. To see such a run of one key, a sample must visit most files, and to size it, it needs about 32 row groups for each core.
  Today's has about 65. So a bound would save half at this size, and blur the estimate of partners. The sample's rule is unchanged. `ManyScanTasksTest` shows that the groups find a key that fills a quarter of one file.
- **Shipping the listing's blocks to the tasks,** which would need no call at all. Opening a stream from given blocks is private in Hadoop, and as we remember its source, a listing has no block tokens. It was not tried.
- **Smaller tasks of footers,** of 12 files in place of 65, so that a slow machine holds less. The stage took 5.4 and 6.0 s on `nightly`, but 4.6 and 4.9 on the look-back, where it had mostly taken 3.4 to 3.9. More of the tasks left their hosts. It was two constants of `Footers`, and was not kept.

**Wrong guess.** We first let the profile give up its slowest tenth of groups, as it does of single splits. A group is a core's whole share, so the stage now waits for all.

## Is a kept stream safe?

It holds the ids of the listed version's blocks, so it reads that version or fails. After a failure the next attempt opens the file by its name, and gets `INPUT_CHANGED`. A write also compares all versions before it commits.
A file that is cut and refilled in place while a stream is open is seen only by that last check, as before, but a stream now stays open for up to a minute. Only tables whose footers the workers read keep their streams.

## The flood of witnesses

Each slice of `generate` left two [witnesses](bug-03-o02-old-disk-lacks-a-rename.md), and each of those listed and deleted all older ones. With 800 at once, that is up to 320,000 deletes for 800 files.
The slices now leave none, since nothing is published until the last rename. That rename had no witness, and now has one. Among simultaneous commits, only the newest deletes all older witnesses, and any other just the one before it.
Generating the 24,960 files took 146 s and 9,985 deletes, which are two for each copy's own folder and lease. The old version was not run again.

We read 0.4's changes to the stages, the placement, the daemons and the store for other work that grows with the square of the machines. `ReaderPlacement` looks at every executor for each attempt that finds its own full, which concerns only lazy joins and was left.
A starting worker polls the master's list of all workers twice a second, but only until a master is active.
