# On separate machines, after the new data path

The machines are virtual, with 4 GiB a core, three copies in HDFS and encryption on. Their processors differ by up to a factor of two, and their network uses their
cores, so compare only within a table. Every job is a full join, timed from the command's start to its commit. All runs of a workload on the same tables committed the same
number of rows, in both versions, and one was verified.

    bin/evenjoin generate uniform --scale 40 --out /uniform --cluster /data/node
    bin/evenjoin join /uniform/left /uniform/right --on device_id --how full --out /out --cluster /data/node

A *warm* job is a later one of a `batch --jobs 1`, from one commit to the next. The *floor* is `ClusterFloor` in `harness/peers`: on the same Spark and HDFS, it reads the input's bytes,
shuffles as many as the join did, and writes and forces as many as the result has.

## 32 machines of four cores, with the release's data path

This is `de784f80`, seed 31337, with the driver on a 33rd machine of eight cores. Each version had its own daemons and its own copy of the tables, and they ran in turn. Our last result of each workload was verified.

| seconds | 0.1 | now | faster by | goal | load ratio: 0.1 | now |
| --- | --- | --- | --- | --- | --- | --- |
| `uniform` 40 | 47.0, 44.1, 43.2 | 31.9, 30.3, 29.1 | **1.46: a miss** | 1.7 | 1.44 to 1.46 | 1.18 to 1.26 |
| `nightly` 40 | 45.1, 43.5, 44.0 | 32.8, 32.6, 31.2 | **1.35: a miss** | 1.7 | 1.04 to 1.05 | 1.14 to 1.23 |
| `uniform` 40, warm | 30.0, 25.1 | 18.1, 16.5 | **1.59: a miss** | 2.2 | | |
| `nightly` 40, warm | 29.8, 27.1 | 19.5, 18.6 | **1.49: a miss** | 2.2 | | |

The floor of `uniform` took 23.9 s as a whole process, and 10.6 s when warm. So our whole job takes **1.27 times the floor**, where 1.3 was the aim, and a warm one 1.6 times. A goal of 1.7 would be 26 s, or 1.09 times the floor, which has no encryption.
The shuffle had 20.6 GB for `uniform` and 23.3 for `nightly`, where 0.1 has 38.9 and 39.3.

Of 29.4 s, a later calm run spent 4.7 before its first task and after its last, 2.2 on the profile, 6.1 on routing and 16.0 on joining. In the join stage, tasks computed for 25% of the cores' time, waited 15% for blocks and 34% for HDFS, and 26% had no task.
In routing, 43% had none. The machines differed much: in the first run, one scanned and received 20 million rows, and another 83 million.
So what to try next is a shorter end for each stage. [Eight tasks a core](../packed-tasks.md#what-we-tried) gave 2 s, for four times the files; a task that hands its last units to an idle core could give that without them.

| `uniform` 40, whole process, one run each | seconds | result | we are faster by | goal |
| --- | --- | --- | --- | --- |
| Spark 4.3, tuned | 81.0; 82.0 with zstd on its shuffle | 40 GB, where ours has 21.6 | **2.7: a miss** | 4 |
| Comet 1.2 on Spark 4.1 | 77.4; 82.5 with that and dictionaries | 39 GB | 2.55 | 2.5 |

The peers ran without encryption, and their results were not checked. Even the floor is only 3.4 times as fast as Spark here.

| one machine, 24 s into `uniform` 40, late in the join stage | seconds | more than calm | load ratio |
| --- | --- | --- | --- |
| loses power | 34.2 | 3.9 | 1.23 |
| is frozen; another was lost for good earlier in that job, which we had not planned | 40.1 | 9.8 | 1.32 |
| is cut off, one of the 31 that were left | 39.1 | 8.8 | 1.31 |

All three results were verified. The goal is at most 15 s more.

## The same, before the rising cap

This is `c105f980`, seed 2611. Each version had its own daemons and its own copy of the tables on the same machines, and they ran in turn. Our last `nightly` result was verified.

| seconds | 0.1 | now | faster by | goal | load ratio: 0.1 | now |
| --- | --- | --- | --- | --- | --- | --- |
| `uniform` 40 | 46.7, 44.5, 43.4 | 29.6, 30.8, 30.9 | **1.44: a miss** | 1.7 | 1.30 to 1.34 | 1.50 to 1.65 |
| `nightly` 40 | 43.2, 45.5, 45.7 | 32.4, 31.2, 32.4 | **1.40: a miss** | 1.7 | 1.03 | 1.35 to 1.64 |

The load ratios keep the promise of 2, but are higher than on the machines below and far from the aim of 1.25. [The cap rose too fast](../rising-cap.md).
The warm jobs, the floor, the peers and the faults were not repeated.

## 32 machines of four cores, before that

The code is that of `9a7e89bd` but for a few commits just before it, and it ran in turn with 0.1.

| seconds | 0.1 | now | faster by | goal | floor |
| --- | --- | --- | --- | --- | --- |
| `uniform` 40 | 49.4, 49.8, 49.3 | 38.3, 39.5, 37.2 | **1.29: a miss** | 1.7 | 27 |
| `nightly` 40 | 50.4, 51.7, 48.9 | 41.3, 42.2, 40.9 | **1.22: a miss** | 1.7 | |
| `uniform` 40, warm | 33.4, 30.4 | 23.3, 20.7 | **1.45: a miss** | 2.2 | 14.2 |
| `nightly` 40, warm | 33.3 | 24.8 | **1.34: a miss** | 2.2 | |

The floor itself is only 1.8 times as fast as 0.1, and 2.2 times when warm. A cold job spends 8 s before its first task and 2.5 s on the profile. In the join stage our tasks
compute for a sixth of the cores' time; [the rest is the network, the data nodes, the compiler and the collector](../packed-tasks.md#where-the-time-went).

A result has 258 files, where 0.1 wrote 1,059 and 2,078. The load ratio was 1.26 to 1.46, where 0.1 had 1.03 to 1.31.

| `uniform` 40, whole process | seconds | we are faster by | goal |
| --- | --- | --- | --- |
| evenjoin, the median of three | 39.8 | | |
| Spark 4.3, tuned, one run | 106.6 | **2.7: a miss** | 4 |
| Comet 1.2 on Spark 4.1, one run | 101.9 | 2.6 | 2.5 |

The peers had the harness's settings for one machine, and their results were not checked. Comet's own Parquet writer failed on HDFS, so it wrote with Spark's.

| one machine, about 30 s into `uniform` 40 | seconds | more than calm |
| --- | --- | --- |
| loses power | 43.7, verified | 5.4 |
| is cut off | 48.2 | 9.9 |
| is frozen | 48.9 | 10.6 |

The goal is at most 15 s more at the worst moment. These struck in the second half of the join stage, once each; we did not search for a worse moment.

## 32 and 200 machines of one core

`uniform` 10 and 62.5, which is 8.1 million input rows a core. The code is that of about half an hour before `9a7e89bd`.

| seconds | 32 machines | 200 | a core's rate on 200 |
| --- | --- | --- | --- |
| evenjoin | 58.9, 60.9, 55.9 | 77.7, 79.6, 69.9 | **76%**; the goal was 70% |
| the floor | 35.6 | 44.8 | 79% |
| evenjoin, with [one preferred host and equal tasks](../counted-load.md#what-failed) | not run | 64.7, 64.4 | |

The load ratios were 1.30 to 1.48.

## Beside other jobs

`uniform` from SQL, on four one-core executors of separate machines, with Spark's default settings and speculation on.

| seconds | stock Spark | with the jar |
| --- | --- | --- |
| scale 0.3, calm | 25.3 | 13.6 |
| the same, while another job holds one core | 26.6, 24.6 | 16.7, 16.4 |
| scale 0.1, with one executor stopped for nine tenths of the time | 16.6, 16.3 | 13.5, 13.5 |

On 32 machines, `time-sorted` 10 with a filter that keeps two hours of both sides had a load ratio of 1.32, in rows and in bytes.

## On one machine

Two tasks a core cost nothing on eight cores. These are medians of five runs in turn, at scale 4; we did not isolate it on 32 cores.

| seconds | two tasks a core | eight |
| --- | --- | --- |
| `uniform` | 12.4 | 12.3 |
| `nightly` | 13.4 | 13.6 |
