# The recorded check of the promises, repeated after the last fixes

**Commit checked:** ef0cc8f7. The check found two bugs of retries that give wrong rows, and one misleading error. None is a regression: 81085885, which was checked before, has all three. All are [known issues](../../docs/known-issues.md).
One change of the main code came later, and concerns only [heartbeats on one machine](../bug-04-local-executor-ends-its-process.md).

## Method

The unchanged programs run as separate processes in private network namespaces. A recorder notes every request and reply of writers and readers while it injects faults:
kills, pauses, network cuts, power cuts, full, bad, empty and old disks, calls held at a chosen moment, and refused or unanswered requests to an object store.
A checker that shares no code with evenjoin compares each answer with DuckDB's full join, by a count and a checksum for each load and day.
A table must be linearizable, and each error needs a reason. A job is several statements under one run id, retried in a new session. Each must take effect once and in order, and other runs' loads must stay.

The seeds were new. `programs` and `hdfs3` ran for 420 s, `hdfs` 212 for 200 s, and the others for 240 s. Spark was 4.3 unless the table says 4.1, which adds Iceberg and Delta.

| mode | seed | writes (succeeded) | reads | jobs (statements) | faults | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `hdfs3`: own cluster, three coordinators | 201 | 72 (57) | 96 | 4 (37) | 26 | 0 |
| `hdfs`: own cluster, 4.1 | 202 | 40 (22) | 46 | 0 | 10 | 0 |
| `hdfs` again, since 202 began no job | 212 | 67 (54) | 79 | 1 (5) | 18 | 0 |
| `spark`: stock standalone cluster | 203 | 66 (33) | 87 | 4 (44) | 24 | 0 |
| `programs`: many retried jobs | 204 | 0 | 379 | 154 (976) | 33 | 2 |
| `programs`, 4.1 | 205 | 0 | 279 | 118 (669) | 24 | 3 |
| `lake`: Iceberg and Delta, 4.1 | 206 | 133 (113) | 179 | 4 (20) | 40 | 0 |
| `command`: the command line | 207 | 38 (28) | 46 | 0 | 15 | 0 |
| `runs`: jobs whose driver fails | 208 | 0 | 84 | 28 (275) | 13 | 0 |
| `disk`: local disk | 209 | 445 (349) | 553 | 0 | 172 | 2 |
| `programs-s3`: jobs on S3Proxy | 210 | 0 | 72 | 30 (178) | 5 | 0 |
| `s3`: S3Proxy | 211 | 88 (61) | 125 | 4 (41) | 35 | 1 |
| all | | 949 (717) | 2,025 | 347 (2,245) | 415 | 8 |

A read of a job covers both its tables. Another 959 loads filled the jobs' tables or came between their tries. Of the jobs' statements, 82 were refused with `AMBIGUOUS_RERUN`. No request hung.
To test the checker, 954 violations were planted in the records 204 and 209, and it caught all.

## The eight violations

| how many | what happened | verdict |
| --- | --- | --- |
| 3 (204, 209, 211) | A run wrote a partition by its path, `DIR/day=2`. The same run or another then overwrote all of `DIR` without that day. The first run's retry succeeded, and brought the day back. | A bug, which needs no fault. The partition's folder seems to count as a target of its own, whose write runs again once it is gone. A write through `DIR` is not affected. |
| 2 (205) | The disk failed to delete the marker of a running overwrite of Iceberg or Delta. The retry succeeded, and removed a later load. | A bug. The marker stays and turns the retry's check off, as is known after a driver's death. It repeats with a Hive table. For Delta the cause is inferred. |
| 1 (209) | An overwrite of partitions lost to an overwrite of the whole folder. It said `JOB_FAILED` and blamed the file system. | A misleading error. It committed nothing. |
| 1 (204) | A job had the same append twice, and the second was skipped. | [Documented](../../docs/recovery.md#run-ids). The checker does not know that rule. |
| 1 (205) | A retry copied a load that had come between the tries, and then dropped its source. | The checker is too strict. The result is that of the load followed by the job. |

Each of the three bugs was repeated by a short script with a control, on both commits.

## The finds of the earlier check

Four no longer show in their scripts: a failed `stat` that emptied a file, a retry that dropped a partition and then refused, a retry that repeated an empty write, and a replaced coordinator that refused running programs.
The fifth remains in part. If every rename into a folder fails during an overwrite, the error now says where the old files are. The folder is still missing afterwards, and a reader with the jar gets `PATH_NOT_FOUND`.

## What the record does not see

- The runs were short, on a loaded machine, and say nothing about times. The four runs on clusters had only 14 faults of nodes, and then a power cut. No disk was swapped under a running node.
- It uses one full join of small tables. It does not see scale, other joins, types or input formats, and takes the load from the command's own report.
- It does not see clean-up, resuming, batches, the remedies of `ambiguousRerun`, or retries of a job within one session or beside a paused try.
- It does not see Spark 3.5, real S3, table formats on S3, security, `verify` or upgrades.
- It is lenient in places. A write at which a fault was aimed may fail with any error, and so may any write while a majority is lost. `AMBIGUOUS_RERUN` is always accepted in a job, so needless refusals show only in the counts. A reader without the jar gets the documented exceptions.

## Repeated after the next fixes

**Commit checked:** cf70c212. The check found two violations, and both are the product's. One is a [known issue](../../docs/known-issues.md#rows-can-be-lost-or-wrong), by which a retry removes a later load. The other is a read that fails once.
Neither comes from the last fixes: 64dcaa5f has both.

The method and the checker were the same, and the seeds were new. Each run was set to 100 to 300 s. Spark was 4.3 unless the table says 4.1.

| mode | seed | writes (succeeded) | reads | jobs (statements) | faults | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `hdfs3`: own cluster, three coordinators | 801 | 61 (50) | 95 | 4 (29) | 27 | 0 |
| `hdfs`: own cluster, 4.1 | 809 | 43 (23) | 44 | 0 | 7 | 0 |
| `spark`: stock standalone cluster | 804 | 31 (20) | 45 | 2 (16) | 19 | 0 |
| `programs`: many retried jobs | 802 | 0 | 353 | 146 (883) | 27 | 0 |
| `programs`, 4.1 | 806 | 0 | 198 | 86 (476) | 10 | 1 |
| `programs`, 4.1 | 812 | 0 | 118 | 50 (303) | 12 | 0 |
| `lake`: Iceberg and Delta, 4.1 | 808 | 130 (109) | 179 | 4 (27) | 39 | 0 |
| `command`: the command line | 807 | 33 (19) | 39 | 0 | 16 | 0 |
| `runs`: jobs whose driver fails | 803 | 0 | 81 | 28 (254) | 18 | 0 |
| `disk`: local disk | 810 | 272 (210) | 380 | 0 | 125 | 1 |
| `programs-s3`: jobs on S3Proxy | 811 | 0 | 33 | 14 (85) | 3 | 0 |
| `s3`: S3Proxy | 805 | 75 (52) | 109 | 4 (32) | 30 | 0 |
| all | | 645 (483) | 1,674 | 338 (2,105) | 333 | 2 |

Another 894 loads filled the jobs' tables or came between their tries. Of the jobs' statements, 87 were refused with `AMBIGUOUS_RERUN`. No request hung. The nine load ratios that the command reported on its cluster were at most 1.51.
To test the checker, 1,127 violations were planted in the records 801, 802, 805 and 808, and it caught all but one. That one doubled a day after an append that had failed on a full disk. The checker allows for such an append to have taken effect.

### The two violations

| record | what happened | verdict |
| --- | --- | --- |
| 806 | A run's overwrite of a Delta table failed on a bad disk, and its retry succeeded. Another writer then replaced a day. One more retry succeeded, and removed that load. | A known bug, which [the fix of the marker](../bug-04-marker-that-stayed.md) has left. The disk also kept the failed command's marker from being deleted. That turns the check off for the run's later tries, even after one that was sound. |
| 810 | A power cut stopped the overwrite of a folder's only partition between its two renames. The first read by path with the jar failed with `INPUT_CHANGED`. The rerun succeeded, and no row was lost. | A needless failure. The reader puts the partition back, and then has other partition columns than it was planned for. That error [was chosen](../bug-new-file-in-the-root-hides-a-partition.md), but the manual names this error after a crash only for a glob. |

Each was repeated by a short script on both commits. The first goes away without the fault, or if the marker is deleted by hand. The second goes away if the folder has another partition, and the next read succeeds.

### What was not covered

- The runs were short, on a loaded machine, and say nothing about times. The three runs on clusters had only nine faults of nodes, and then a power cut. None had an old or a full disk on a node, a coordinator that was cut off, or the loss of two coordinators.
- Record 809 began no job, and 18 of its writes failed around a cut of two workers of three. So it says little about table formats on HDFS.
- Batches and partial network cuts were not run. The script for a batch whose name node restarts while it waits for its checkpoint still shows that known issue.
- The limits and the leniency of the earlier check still hold. It does not see scale, Spark 3.5, real S3, table formats on S3, security, `verify` or upgrades.

### On the final code

d8bb0028 then changed one condition of [a retry's check](../bug-04-partition-written-by-its-path.md), so the two modes of retried jobs ran again on it, with 4.3.

| mode | seed | reads | jobs (statements) | faults | violations |
| --- | --- | --- | --- | --- | --- |
| `programs` | 801 | 564 | 229 (1,443) | 52 | 1 |
| `runs` | 821 | 118 | 42 (363) | 20 | 0 |

That one is the checker's. The job appended the same query twice in one session, by `insertInto` and by `saveAsTable`, and the second was skipped as [the manual says](../../docs/recovery.md#run-ids). A short script gave the same on 0.3.
