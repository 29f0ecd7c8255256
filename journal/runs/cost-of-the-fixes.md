# What the fixes after 0.2.0 cost

The whole command `join LEFT RIGHT --on device_id --how full`, embedded, on an idle machine of 32 AMD EPYC cores. The tables are from
`generate WORKLOAD --scale 15 --seed 7`. The two builds ran in turn, three times each after one run that does not count.

| | 0.2.0 (f7e19290) | with the fixes (50dd7408) | ratio of the medians |
| --- | --- | --- | --- |
| `uniform`, seconds | 12.2, 11.4, 11.5 | 13.3, 11.8, 12.2 | 1.06 |
| `nightly`, seconds | 13.8, 12.6, 12.4 | 14.4, 12.8, 13.4 | 1.07 |
| CPU seconds of both | 605, 561, 558 | 652, 577, 614 | 1.09 |
| `uniform`, GB written | 7.94 | 8.29 | 1.04 |
| `nightly`, GB written | 7.99 | 8.39 | 1.05 |

The later build was slower in every turn, though the ranges of the times overlap. The larger files are probably from [Q15](../bug-q15-fastparquet-misreads-wide-deltas.md), which stores wide integers plainly.
The time was not traced to any one fix. Each bug's entry names its other costs.

Not timed: the fixes after 50dd7408, a night's batch, Spark SQL, and a cluster's start and job with authentication.

## Again at 7fa69ad0, with a cluster

Again on an idle machine of 32 AMD EPYC cores. The two builds ran in turn, three times each, and read the same tables, which 0.2.0 generated.
Each time is that of the whole command. No command failed, and both builds reported the same numbers of rows.

The same two embedded joins, at `--scale 15 --seed 7`, after one run that does not count:

| | 0.2.0 (f7e19290) | with the fixes (7fa69ad0) | ratio of the medians |
| --- | --- | --- | --- |
| `uniform`, seconds | 12.87, 11.50, 11.69 | 13.27, 13.38, 12.84 | 1.14 |
| `nightly`, seconds | 14.35, 12.93, 13.24 | 14.34, 14.46, 14.64 | 1.09 |
| CPU seconds of both | 630, 563, 578 | 637, 639, 635 | 1.10 |
| `uniform`, GB written | 7.94, 7.93, 7.93 | 8.28, 8.30, 8.29 | 1.05 |
| `nightly`, GB written | 8.00, 8.00, 7.98 | 8.37, 8.39, 8.39 | 1.05 |

The later build was slower in five of the six pairs, and level in the other. The ranges of the times just overlap. In the run that does not count,
0.2.0 took 16.51 and 14.64 s, and the later build 14.56 and 16.48 s. Three runs are too few to say whether the cost has grown since 50dd7408.

A local cluster, which now has Kerberos, TLS and encrypted blocks. Each run made a new one with `cluster up --workers 4 --cores 4`, put in both tables of
`generate nightly --scale 2 --seed 7` (1.13 GB), and wrote their full join on `device_id` (1.26 billion rows) into HDFS. Here every run counts: none came before these.

| | 0.2.0 (f7e19290) | with the fixes (7fa69ad0) | ratio of the medians |
| --- | --- | --- | --- |
| `cluster up`, seconds | 16.19, 13.94, 14.25 | 15.71, 15.17, 15.25 | 1.07 |
| `cluster put` of both tables, seconds | 4.83, 4.83, 5.11 | 7.90, 7.49, 7.26 | 1.55 |
| `join`, seconds | 10.18, 10.23, 10.28 | 13.72, 13.19, 13.52 | 1.32 |
| the join's own count of core-seconds, computing | 49.59, 48.75, 49.02 | 69.44, 66.41, 69.18 | 1.41 |
| likewise, fetching | 1.61, 1.73, 1.35 | 4.64, 4.04, 2.74 | 2.51 |
| likewise, writing | 27.43, 27.85, 31.55 | 34.78, 37.02, 40.27 | 1.33 |

The two copies together take about 2.7 s longer and the join about 3.3 s, and those ranges do not overlap. The later build's times for `cluster up` lie within the range of 0.2.0's.
The join was the first job of a new cluster, and small. With one size only, these runs cannot tell a fixed cost from one that grows with the data.
The time was not traced to any one fix, so not all of it need be from the encryption.

Not timed: any fix after 7fa69ad0, a night's batch, Spark SQL, Iceberg and Delta tables, `cluster get`, a cluster's later or larger jobs, three coordinators,
seven or more workers (which keep four copies), several machines with a real network, and recovery from faults.

## Again at 47aa4e3c, against 55579248

This compares two builds with fixes, not either with 0.2.0. Again on an idle machine of 32 AMD EPYC cores. The two builds ran in turn, three times each after one run
that does not count, and read the same tables, which 55579248 generated at `--scale 15 --seed 7`. Each time is that of the whole command.
No command failed. Both builds committed the same numbers of rows, with a load ratio of 1.00.

| | before (55579248) | after (47aa4e3c) | ratio of the medians |
| --- | --- | --- | --- |
| `uniform`, seconds | 13.50, 13.89, 13.99 | 13.61, 13.84, 13.45 | 0.98 |
| `nightly`, seconds | 14.99, 15.61, 15.80 | 14.51, 15.63, 14.73 | 0.94 |
| CPU seconds of both | 662, 680, 683 | 654, 678, 656 | 0.96 |
| `uniform`, GB written | 8.31, 8.31, 8.29 | 8.29, 8.30, 8.31 | 1.00 |
| `nightly`, GB written | 8.39, 8.39, 8.39 | 8.39, 8.38, 8.40 | 1.00 |

The ranges overlap, so these runs show no cost to the main job, and no gain either.

Since f603fb7e [a join stays ours](../bug-new-overwrite-behind-a-lazy-checkpoint.md) where adaptive execution used to broadcast a side that proves tiny. This query, through `evenjoin sql` with
an event log, has such a side of about 2,000 rows. `c` is the 300 million clicks of `nightly` at `--scale 15`, and `i` its impressions at `--scale 0.3`. It was timed in the same way, on another such machine.

    SELECT click_id, country, b
    FROM c LEFT JOIN (SELECT DISTINCT shown_campaign, floor(bid * 4) b FROM i WHERE shown_campaign < 100) ON click_campaign = shown_campaign
    ORDER BY xxhash64(click_id, b) LIMIT 2

| | before (55579248) | after (47aa4e3c) | ratio of the medians |
| --- | --- | --- | --- |
| the join in the final plan | Spark's broadcast | ours | |
| seconds | 16.69, 17.10, 18.28 | 16.47, 18.81, 18.31 | 1.07 |
| CPU seconds | 303, 334, 334 | 317, 360, 356 | 1.07 |

Both gave the same rows. The later build used more CPU in every turn, though the ranges overlap. This is one query on one machine: ours shuffles the clicks and a broadcast does not, so a real network may cost more.
With the impressions at `--scale 15`, both builds kept the join ours, and took 18.14, 19.38, 18.23 s and 17.95, 19.10, 17.79 s. In a small trial with `count` and `sum` above a like join, a build with that fix still changed to the broadcast.

Not timed: any fix after 47aa4e3c, a night's batch, caches and checkpoints, reads by globs, Iceberg and Delta tables, a cluster, and recovery from faults.

## Again at ba51488e, with a batch and Spark SQL

Against 0.2.0, on an idle machine of 32 AMD EPYC cores. The two builds ran in turn, three times each after one run that does not count, and read the same tables,
which 0.2.0 generated at `--scale 15 --seed 7`. No command failed, and both builds gave the same numbers of rows in every run. The rows themselves were not compared.

- **The joins** are the same two embedded ones, with 411,208,130 and 11,115,582,633 rows.
- **The batch** runs on `nightly`, embedded, with a new checkpoint. It has three join lines of a few columns (full, left, and inner with a `--where`), a statement that overwrites an existing partition
  with a left join, one that appends an inner join to a table with rows, and a `CREATE TABLE AS` that aggregates the partitioned table. In both builds the five joins shared their work.
  The six tables ended with 11,115,582,633, 11,101,772,299, 5,477,201,632, 10,546,549,146, 2,197,657,161 and 20,003 rows.
- **The `INSERT OVERWRITE`** replaces a Parquet table of 1,000 rows with all columns of the full join of `nightly`, in a new local session of Spark 4.3.0 with the extension and a heap of 30 GiB.
  In both builds `EXPLAIN` shows `EvenJoinWrite` and `EvenJoin`, and the table got a manifest with the 11,115,582,633 rows.

Each time is that of the whole command, unless it says otherwise.

| | 0.2.0 (f7e19290) | with the fixes (ba51488e) | ratio of the medians |
| --- | --- | --- | --- |
| `uniform`, seconds | 11.66, 11.77, 12.29 | 13.06, 12.54, 14.28 | 1.11 |
| `nightly`, seconds | 13.93, 13.72, 14.16 | 14.13, 13.53, 15.59 | 1.01 |
| CPU seconds of both | 599, 604, 627 | 640, 610, 690 | 1.06 |
| `uniform`, GB written | 7.93, 7.94, 7.94 | 8.29, 8.31, 8.29 | 1.04 |
| `nightly`, GB written | 7.99, 7.99, 7.98 | 8.41, 8.40, 8.39 | 1.05 |
| the batch, seconds | 64.30, 68.02, 74.44 | 72.30, 67.56, 72.06 | 1.06 |
| likewise, CPU seconds | 1421, 1552, 1487 | 1483, 1367, 1524 | 1.00 |
| likewise, GB written | 10.62, 10.81, 10.94 | 11.13, 11.55, 11.33 | 1.05 |
| `INSERT OVERWRITE`, seconds | 30.23, 25.98, 26.94 | 26.59, 34.30, 27.91 | 1.04 |
| likewise, the statement alone | 21.72, 16.57, 17.08 | 17.42, 25.38, 18.92 | 1.11 |
| likewise, CPU seconds | 353, 410, 425 | 429, 385, 463 | 1.05 |
| likewise, GB written | 7.99, 8.00, 7.98 | 8.40, 8.39, 8.38 | 1.05 |

`uniform` was slower in every turn, by 0.8 to 2.0 s, and its ranges do not overlap. Nor do those of the sizes. The ranges of all other times overlap. The batch and the
`INSERT OVERWRITE` vary by up to 10 s within one build, so three runs neither show nor rule out a cost of a tenth there. In the run that does not count, 0.2.0 took 18.00, 16.22, 73.13 and 30.06 s
for the four commands, and the later build 13.89, 14.77, 73.93 and 26.98 s. The time was not traced to any one fix.

Not timed: any fix after ba51488e, a batch's second run, a batch of many lines, tables with many partitions or files to replace, a Hive metastore, other lines of Spark, Spark's caches and checkpoints,
reads by globs, Iceberg and Delta tables, object stores, a cluster, and recovery from faults.
