# On one machine: the new data path against 0.1 and the peers

## The release

Commit `0abf1abe`, on 2027-01-05, on one machine of 32 idle AMD cores, with new seeds. The engines ran in turn, each as a whole process. *0.1* is `d87c592`, and `ee94164` is
[the baseline](benchmarks-0.1.md#the-baseline). Our times include forcing the result to disk, and the peers' do not.

    harness/run bench uniform:15 --engines evenjoin,baseline,sail,duckdb,polars,datafusion,clickhouse,spark-tuned,comet --baseline CHECKOUT
    harness/run bench wide:6 --engines evenjoin,sail,duckdb    # and likewise for each workload

To fit into 42 minutes, a script with the harness's settings and fingerprint stood in for these commands, and some engines ran only once or twice. It started DuckDB from Python, which is quicker than the harness's JVM.
Every value of every result was checked, the peers' too, except that the rows of the heaviest key of `nightly` 15 were only counted. No run was discarded. The last three columns are medians.

| | seconds of each run | CPU seconds | result MB | shuffle MB |
| --- | --- | --- | --- | --- |
| **`uniform` 15**, seed 264909 | 13.4, 12.1, 11.8 | 278 | 7,938 | 7,970 |
| 0.1 | 26.1, 23.1, 21.4 | 541 | 8,863 | 14,576 |
| Sail | 23.2, 19.4, 20.7 | 593 | 14,492 | |
| DuckDB | 26.7 | 696 | 14,438 | |
| Comet | 57.4 | 1,236 | 14,228 | |
| Polars | 39.2 | 926 | 17,283 | |
| DataFusion | 50.7 | 1,321 | 14,490 | |
| ClickHouse | 39.7 | 865 | 13,779 | |
| Spark, tuned | 90.9 | 1,975 | 14,953 | |
| **`nightly` 15**, seed 683997 | 13.0, 12.6, 12.1 | 286 | 7,976 | 9,038 |
| 0.1 | 22.9, 22.8, 21.6 | 528 | 8,962 | 14,652 |
| **`long-text` 6**, seed 343661 | 12.1, 12.4, 12.1 | 271 | 12,113 | 104 |
| DataFusion | 12.3, 11.7, 12.8 | 337 | 11,417 | |
| 0.1 | 41.4 | 635 | 11,352 | 28,923 |
| **`uuids` 5**, seed 626952 | 9.2, 9.0, 9.2 | 188 | 3,587 | 5,973 |
| Sail | 11.3, 11.2, 11.4 | 314 | 7,832 | |
| 0.1 | 15.9 | 356 | 4,009 | 15,124 |
| **`small-groups` 9**, seed 237146 | 8.7, 8.6, 8.4 | 170 | 3,358 | 5,497 |
| Sail | 11.3, 11.2, 11.7 | 307 | 6,850 | |
| 0.1 | 12.1 | 274 | 3,558 | 8,674 |
| **`grocery`**, seed 547719 | 5.0, 4.8, 4.9 | 57 | 69 | 188 |
| Polars | 20.5, 21.6, 20.6 | 493 | 2,714 | |
| 0.1 | 4.9 | 55 | 73 | 225 |
| **`nightly` 1**, seed 297735 | 5.2, 5.0, 5.0 | 69 | 545 | 612 |
| DuckDB | 17.0, 17.9, 17.2 | 499 | 6,190 | |
| `ee94164` | 13.0 | 155 | 620 | |
| Polars | 19.1 | 447 | 7,065 | |
| **`day-window` 2.3**, seed 409839 | 7.2, 7.3, 7.2 | 115 | 1,546 | 1,371 |
| Polars | 10.4, 10.8, 10.6 | 244 | 3,746 | |
| 0.1 | 8.2 | 145 | 1,325 | 2,379 |
| **`zipf-both` 1**, seed 25072 | 5.1, 5.0, 5.0 | 67 | 557 | 520 |
| Polars | 13.6, 14.3, 14.1 | 319 | 4,787 | |
| 0.1 | 5.7 | 84 | 656 | 969 |
| **`wide` 6**, seed 392334 | 8.5, 8.6, 8.4 | 169 | 2,064 | 5,239 |
| Sail | 6.8, 6.9, 6.4 | 170 | 3,365 | |
| DuckDB | 7.4 | 190 | 3,402 | |
| **`lopsided` 10**, seed 886468 | 7.4, 7.2, 7.4 | 138 | 3,200 | 3,379 |
| Sail | 9.2, 9.3, 10.3 | 255 | 8,436 | |
| DuckDB | 10.8 | 262 | 7,918 | |
| **`zipf` 8**, seed 237968 | 8.7, 7.8, 8.4 | 164 | 3,246 | 3,842 |
| DuckDB | 10.7, 9.7, 10.4 | 266 | 6,605 | |
| **`nested` 4**, seed 962032 | 8.5, 8.6, 8.6 | 169 | 737 | 5,673 |
| DuckDB | 9.2, 8.8, 8.4 | 255 | 1,699 | |
| **`placeholder` 6**, seed 397229 | 6.6, 6.4, 6.2 | 113 | 2,060 | 2,855 |
| DuckDB | 10.1, 9.7, 10.3 | 269 | 3,478 | |
| **`time-sorted` 4.5**, seed 562295 | 7.5, 7.6, 8.4 | 129 | 1,810 | 1,713 |
| DuckDB | 10.9, 11.9 | 166 | 2,928 | |
| **`composite` 3**, seed 868263 | 7.3, 7.1, 7.1 | 124 | 1,975 | 2,334 |
| DuckDB | 9.8 | 258 | 4,023 | |
| **`mid-products` 1.8**, seed 373620 | 5.0, 4.8, 4.9 | 67 | 505 | 671 |
| Polars | 11.2, 11.0 | 228 | 5,719 | |
| **`mid-keys` 0.5**, seed 55914 | 4.5, 4.6, 4.5 | 58 | 261 | 348 |
| Polars | 10.3 | 236 | 2,571 | |
| **`three-percent` 0.058**, seed 958472 | 3.8, 3.6, 3.6 | 35 | 50 | 65 |
| Polars | 8.5, 8.3, 8.1 | 159 | 3,944 | |
| **`analysts` 0.5**, seed 526120 | 4.5, 4.7, 4.7 | 60 | 315 | 343 |
| DuckDB | 11.1, 11.4 | 312 | 2,684 | |
| **`attribution` 0.74**, seed 407535 | 5.8, 5.8, 5.8 | 74 | 261 | 466 |
| DuckDB | 11.4, 10.9 | 310 | 376 | |
| **a thousand rows**, seed 506712 | 3.4, 2.8, 2.8, 2.9, 3.1 | 19 | 0 | 0 |
| 0.1 | 2.8, 2.9, 3.1, 3.0, 3.0 | 14 | 0 | 0 |
| `ee94164` | 6.8, 8.4 | 18 | 0 | |
| DuckDB | 0.2, 0.2, 0.2 | 0 | 0 | |

**Peers and scales were chosen from the peers' times alone.** For twelve workloads, all five engines for one machine ran once at a scale where the fastest needed a few seconds, and we extrapolated to 10 s. For the others we kept the choice of
[an earlier run](#an-earlier-run-with-more-workloads). So at the final scale another peer might be faster, and on five workloads the peer needed only 6.8 to 9.8 s. Starting is then a larger part of our time.

| | required | aim | measured |
| --- | --- | --- | --- |
| CPU time of `uniform` 15 and `nightly` 15, against 0.1 | 0.5 | 0.35 | 0.51 and 0.54: missed |
| the same on each new workload | 0.6 | 0.4 | `long-text` 0.43 and `uuids` 0.53: met. `small-groups` 0.62, `day-window` 0.79, `zipf-both` 0.80 and `grocery` 1.04: missed. 0.1 ran once on each. |
| `uniform` 15 against the fastest peer | 2x | 3x | 1.72x: missed |
| every workload, against its fastest peer | 1.3x | 2x | met on 14 of 20. Missed on `lopsided` 1.26x, `zipf` 1.25x, `uuids` 1.24x, `nested` 1.03x, `long-text` 1.02x and `wide` 0.81x. |
| the geometric mean of those | 3.5x | 6x | 1.70x: missed. It is 1.87x over the 15 on which the peer needed 10 s or more. |
| shuffle bytes of `uniform` and `nightly`, against 0.1 | 0.85 | 0.65 | 0.55 and 0.62: the aim is met |
| a join of a thousand rows | no slower | 2 s | 2.9 s against 3.0: met, but not the aim. It takes 19 CPU seconds against 14. |
| the result's size, against 0.1 | at most 1.1 | | 0.85 to 1.07, but 1.17 on `day-window`: missed there. We did not find out why. |

### After the last fixes

Commit `383ecf60` on another such machine, with no other build beside it. One run each, with the same checks: `uniform` 15 (seed 11671) took 13.4 s and 293 CPU seconds, and `nightly` 15 (seed 93589) 13.8 s and 318.
The first runs above took 13.4 and 13.0 s. The same machine then ran `harness/run pipelines --scale 5`:

| | options | warm-up, s | seconds | CPU seconds | result MB |
| --- | --- | --- | --- | --- | --- |
| `uniform`, the bare write | `--workload uniform --seed 41877 static-partition` | 7.6 | 3.4, 3.3 | 84 | 2,652 |
| `INSERT OVERWRITE` of a partition | the same run | 3.7 | 3.3, 3.1 | 81 | 2,653 |
| the same in tuned Spark | also `--engine spark-tuned` | 33.7 | 27.3 | 662 | 4,931 |
| `nightly`, the bare write | `--seed 52931 both-sides` | 8.5 | 3.4 | 90 | 2,694 |
| with a `double` of both sides | the same run | 38.4 | 27.6 | 195 | 29,531 |

Only the first two rows were checked, by their count and one click in 101. The `double` takes 8.1 times as long but only 2.2 times the CPU time, so we suspect that it waits for the disk; we did not profile it.
A run of `s3-folder` was stopped for lack of time, before it gave a figure.

### Earlier that day

Commit `de784f80` on another such machine, with the same checks, beside `6e1c3a4e`, which is about 70 commits older. It is no slower. Our first run of `uniform` (13.2 s) and each build's first of a thousand rows (3.3 to 4.0 s) were warm-ups, and are left out.

| | seconds of each run | CPU seconds | result MB | shuffle MB |
| --- | --- | --- | --- | --- |
| **`uniform` 15**, seed 389669 | 13.2, 12.1, 12.0 | 272 | 7,954 | 7,970 |
| `6e1c3a4e` | 14.3, 12.8, 12.5 | 290 | 7,931 | 8,589 |
| 0.1 | 24.5, 21.8, 21.8 | 509 | 8,851 | 14,576 |
| Sail | 22.6, 22.1, 21.1 | 634 | 14,491 | |
| **`nightly` 15**, seed 109446 | 12.6, 13.4, 13.6 | 309 | 7,988 | 9,039 |
| `6e1c3a4e` | 13.7, 13.7, 14.1 | 320 | 7,985 | 9,595 |
| 0.1 | 23.2, 25.2, 24.8 | 577 | 8,962 | 14,654 |
| **a thousand rows**, seed 849911 | 2.9, 3.0, 2.9 | 19 | 0 | 0 |
| `6e1c3a4e` | 2.9, 3.1, 2.9 | 14 | 0 | 0 |
| 0.1 | 3.1, 3.0, 3.2 | 15 | 0 | 0 |

## As pipelines write it

`nightly` 5 in a warm stock Spark with the jar, on a build just before `9503e8fb`, on 32 cores. The ratio is to the bare write of the same session, which took 4.1 to 4.4 s.
`harness/run pipelines --scale 5 --seed 730519 --repeats 2 [--format F] FORM` repeats a row. These runs were not checked; the first seven forms were, against DuckDB, at scale 0.3.

| the write | form | seconds | ratio | goal |
| --- | --- | --- | --- | --- |
| one partition of a catalog's table | `static-partition` | 3.9, 4.0 | 0.97 | 1.3 |
| filters of one side | `filter-over` | 3.9, 4.3 | 1.00 | 1.3 |
| columns of one side | `one-sided` | 4.5, 4.5 | 1.09 | 1.3 |
| a broadcast lookup | `lookup` | 4.9, 4.9 | 1.19 | 1.3 |
| 25 partitions, which store 1.7 times the bytes | `dynamic-hours` | 7.1, 7.1 | **1.73** | 1.3 |
| a decimal of both sides | `both-decimal` | 6.3, 6.9 | 1.60 | 3 |
| a text of both sides | `both-text` | 8.2, 8.4 | 2.03 | 3 |
| one partition of a Delta table; Delta takes 1.2 s to replace one by a single row | `delta`: `one-partition` | 5.9, 6.5 | **1.41** | 1.3 |
| 25 partitions of a Delta table | `delta`: `by-hour` | 9.3, 9.8 | **2.17** | 1.3 |
| a folder on S3Proxy, which ran on the same machine | `s3`: `s3-folder` | 7.1, 7.3 | **1.69** | 1.3 |

The command line took 8.8 and 9.0 s for the bare write as a whole process, after a first run of 67 s that we did not examine. The session's own first write took 15.5 s.
A `double` of both sides took **7.7** times as long at an older commit, since it makes the result 11 times as large.

Two figures are only from four cores of a busy machine. Into Iceberg, `nightly` 0.4 took 1.01 times the bare write for one partition, and **1.91** times for 25.
With a costly UDF on one side, `uniform` 0.5 took 18 s, and 33 s in stock Spark.

## Commit 3c60a2e1, against 0.1 and two peers

Commit `3c60a2e1`, on 2027-01-05, on two machines of 32 idle cores, with new seeds. Each figure is a median of whole processes, with its range, and the engines ran in turn.
*0.1* is `d87c592`. `54db7880` is an earlier build with the new data path. Our times include forcing the result to disk, and the peers' do not.

    harness/run bench uniform:15 nightly:15 uniform:0.00005 --engines evenjoin,baseline --baseline CHECKOUT
    harness/run bench uniform:15 uuids:5 small-groups:8 --engines evenjoin,sail,baseline --baseline CHECKOUT
    harness/run bench long-text:5 --engines evenjoin,datafusion

We changed the harness for this run, so that it took two older builds at once and skipped some checks. Every value of every result below was checked, except on `nightly` 15.
There the rows of all nine results were counted, and our last was checked in full, all 11.2 billion rows. Each machine's first job was counted and discarded: they took 14.0 and 21.0 s.

| the first machine | runs | seconds | CPU seconds | result MB | shuffle MB |
| --- | --- | --- | --- | --- | --- |
| **`uniform` 15**, seed 164573 | 4 | **11.7** (11.7-11.8) | 266 (265-267) | 7,929 | 8,590 |
| `54db7880` | 4 | 13.5 (13.2-14.5) | 288 (283-294) | 7,932 | 11,721 |
| 0.1 | 4 | 20.8 (20.7-21.7) | 481 (471-493) | 8,854 | 14,573 |
| **`nightly` 15**, seed 754052 | 3 | **13.0** (12.5-13.1) | 302 (288-303) | 8,008 | 9,592 |
| `54db7880` | 3 | 13.4 (12.8-13.7) | 303 (285-314) | 7,996 | 11,924 |
| 0.1 | 3 | 23.3 (21.7-24.9) | 525 (497-556) | 8,958 | 14,651 |
| **a thousand rows** (`uniform` 0.00005), seed 965473 | 5 | **2.5** (2.4-2.7) | 12 (11-12) | | |
| `54db7880` | 5 | 2.8 (2.7-3.0) | 13 (12-14) | | |
| 0.1 | 5 | 2.6 (2.5-2.9) | 13 (12-14) | | |

Against `54db7880`, `uniform` is faster, and `nightly` is the same within the range.

| the second machine | runs | seconds | CPU seconds | result MB | shuffle MB |
| --- | --- | --- | --- | --- | --- |
| **`uniform` 15**, seed 779028 | 3 | **13.0** (12.7-13.8) | 289 (273-291) | 7,929 | 8,590 |
| Sail | 3 | 21.7 (20.9-22.1) | 618 (598-627) | 14,491 | |
| **`uuids` 5**, seed 76890 | 3 | **9.8** (9.3-9.9) | 201 (194-207) | 3,642 | 6,076 |
| Sail | 3 | 11.2 (10.8-11.3) | 309 (298-312) | 7,830 | |
| 0.1 | 3 | 16.6 (16.5-17.2) | 369 (365-372) | 4,006 | 15,124 |
| **`small-groups` 8**, seed 99046 | 3 | **8.4** (8.3-8.6) | 161 (153-162) | 3,108 | 5,214 |
| Sail | 3 | 10.4 (9.7-10.6) | 283 (261-291) | 6,084 | |
| 0.1 | 3 | 11.1 (10.7-11.4) | 244 (240-255) | 3,159 | 7,704 |
| **`long-text` 5**, seed 840893 | 3 | **11.8** (11.3-18.4) | 250 (240-256) | 9,526 | 131 |
| DataFusion | 3 | 9.7 (9.6-14.7) | 269 (261-428) | 9,512 | |

Only the peer that was the fastest in the earlier run was timed. On `long-text`, the first run of both engines was the slow one, and we do not know why.
The same build took 11% longer for `uniform` 15 on the second machine, so compare only within a table.

| | required | aim | measured |
| --- | --- | --- | --- |
| CPU time of `uniform` 15 and `nightly` 15, against 0.1 | 0.5 | 0.35 | 0.55 and 0.58: missed |
| the same on each new workload | 0.6 | 0.4 | `uuids` 0.55: met. `small-groups` 0.66: missed. The others were not timed again against 0.1. |
| `uniform` 15 against the fastest peer | 2x | 3x | 1.67x: missed |
| every workload on which the fastest peer needs 10 s | 1.3x | 2x | `uniform` 1.67x: met. `uuids` 1.14x and `small-groups` 1.24x: missed. `long-text` is lost, at 0.82x, where the peer needs just under 10 s. |
| the geometric mean of those | 3.5x | 6x | 1.33x for the three, and 1.18x with `long-text`: missed. The skewed workloads, where we lead most, were not timed again against peers. |
| shuffle bytes of `uniform` and `nightly`, against 0.1 | 0.85 | 0.65 | 0.59 and 0.655: met, and the aim on `uniform` |
| a join of a thousand rows | no slower | 2 s | 2.5 s against 2.6: met, but not the aim |
| the result's size, against 0.1 | at most 1.1 | | 0.89 to 0.98: met |

## After the writer made its own matches

Commit `991878aa`, which has [that change](../known-matches.md) and others to the shuffle, on 32 cores of an AMD machine whose host was busy. The peers took 15 to 30% longer there than above, so compare only within the table.
Each figure is the median of three. Every value of our results was checked; to save time, the peers' were not.

    harness/run bench long-text:6 --engines evenjoin,datafusion
    harness/run bench uuids:5 small-groups:8 --engines evenjoin,sail

| | seconds | CPU seconds | result MB | our speed against it |
| --- | --- | --- | --- | --- |
| **`long-text` 6**, seed 993660 | **15.3** (14.9-19.0) | 332 (305-333) | 12,101 | |
| DataFusion | 15.0 (13.7-15.8) | 407 (376-412) | 11,407 | 0.98x, from 0.82x at scale 5 |
| **`uuids` 5**, seed 129334 | **10.4** (10.1-11.5) | 210 (209-230) | 3,587 | |
| Sail | 12.8 (12.6-13.5) | 354 (347-360) | 7,831 | 1.23x, from 1.14x |
| **`small-groups` 8**, seed 212241 | **10.2** (9.4-10.2) | 189 (179-195) | 3,013 | |
| Sail | 12.9 (12.9-13.7) | 347 (344-360) | 6,086 | 1.27x, from 1.24x |

All three still miss 1.3x.

## An earlier run, with more workloads

Commit `0316bf72`, on 2027-01-05, on 32 idle cores. Each figure is of the whole process, and the engines ran in turn. *0.1* is `d87c592`, and *before* is `ca96c7b`,
where the work on the data path began. Our times include forcing the result to disk, and the peers' do not. The peers have [their fastest settings](../peers.md).

    harness/run bench uniform:15 --engines evenjoin,baseline,sail,duckdb --baseline CHECKOUT --peer-limit 1 --repeats 5

To fit into half an hour, we changed the harness for this run: each peer ran once, the older builds' rows were only counted, and the workloads of the
second table ran once or twice. Every value of our results and of the peers' was checked, except on `nightly` 15. There all runs were counted, and our first
was checked but for its heaviest key. A peer was stopped once it was slower than another, and only those named here ran.

### The main workloads

| | runs | seconds | CPU seconds | result MB | shuffle MB |
| --- | --- | --- | --- | --- | --- |
| **`uniform` 15**, seed 757169 | 5 | **14.0** (13.6-25.9) | 303 (297-319) | 7,935 | 11,720 |
| 0.1 | 5 | 20.9 (20.3-21.9) | 487 (481-501) | 8,855 | 14,574 |
| before | 3 | 24.5 (22.3-31.7) | 510 (497-539) | 8,855 | 14,588 |
| Sail | 1 | 21.8 | 623 | 14,491 | |
| DuckDB | 1 | over 22 | | | |
| **`nightly` 15**, seed 984286 | 5 | **15.0** (13.8-16.6) | 313 (312-332) | 7,996 | 11,923 |
| 0.1 | 5 | 22.9 (22.0-23.9) | 533 (520-545) | 8,963 | 14,653 |
| before | 3 | 26.3 (25.7-27.6) | 548 (540-555) | 8,967 | 14,670 |
| **a thousand rows** (`uniform` 0.00005) | 3 | 2.8 (2.7-2.9) | 13 | | |
| 0.1 | 3 | 2.5 (2.4-2.7) | 12 | | |

Our 25.9 s was the first run on the machine. Its CPU time was like the others', and we do not know what it waited for.

### The other workloads

These are single runs, but for our two on `long-text`. Our CPU time and bytes are given as parts of 0.1's.

| workload and scale | seed | ours, s | 0.1, s | CPU | result | shuffle | the fastest peer, s | our speed against it | slower peers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `long-text` 4 | 422511 | 13.8, 14.7 | 32.1 | 0.64 | 1.01 | 0.01 | DataFusion 8.3 | **0.59** | DuckDB 8.7 |
| `uuids` 3 | 28995 | 8.5 | 11.2 | 0.63 | 0.91 | 0.57 | Sail 7.0 | **0.83** | DuckDB |
| `small-groups` 8 | 5036 | 9.5 | 11.8 | 0.69 | 0.99 | 0.89 | Sail 11.3 | 1.19 | DuckDB |
| `day-window` 2 | 73616 | 7.5 | 8.4 | 0.74 | 1.03 | 0.79 | Polars 9.5 | 1.27 | |
| `zipf-both` 1 | 137023 | 5.6 | 5.6 | 0.89 | 0.80 | 0.80 | Polars 14.8 | 2.64 | Sail |
| `grocery` | | 5.1 | 5.1 | 0.88 | 0.95 | 0.98 | Polars 20.3 | 3.98 | |
| `nightly` 1 | 351055 | 5.4 | | | | | DuckDB 16.8 | 3.10 | Polars 17.9 |
| `composite` 8 | 152340 | 11.4 | | | | | DuckDB 51.2 | 4.50 | Sail, over 70 |

In an earlier run, all four other peers were slower than Polars on `grocery` and on `day-window` 1. The remaining workloads were not timed.

### Against the goals

| | required | measured |
| --- | --- | --- |
| CPU time of `uniform` 15 and `nightly` 15, against 0.1 | 0.5 | 0.62 and 0.59: missed |
| the same on each new workload | 0.6 | 0.63 to 0.89: missed |
| `uniform` 15 against the fastest peer | 2x | 1.56x: missed |
| every workload on which the fastest peer needs 10 s | 1.3x | five of six; `small-groups` has 1.19x. On three more the peer needed less, and we had 0.59x to 1.27x |
| the geometric mean of those six | 3.5x | 2.5x: missed. Of all nine, 1.8x |
| shuffle bytes of `uniform` and `nightly`, against 0.1 | 0.85 | 0.80 and 0.81: met |
| a join of a thousand rows | no slower | 0.3 s slower: missed |
| the result's size, against 0.1 | at most 1.1 | 0.80 to 1.03: met |

**Long text is still lost.** The [broadcast join](../broadcast-join.md) removed its shuffle, and the join is 2.25 times as fast as in 0.1. But it takes 282 CPU seconds
to DuckDB's 185 and DataFusion's 222, and our cores were idle for about 5 of its 14 s. Starting Spark explains about half of that. We suspect that the rest is
forcing 7.6 GB to disk, since every result of that size took 14 to 15 s, but we did not measure it. [It was not](../idle-cores.md).

At these scales, starting up is about half of our time on `zipf-both` and `grocery`, so their CPU ratios say little about the cost of a row.
