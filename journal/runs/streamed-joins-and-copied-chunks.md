# Streamed joins and copied chunks, against 4dc6c761 and each by itself

The first benchmark here compares 4dc6c761 ("before") with the commit "Copy chunks, index pages and price bytes by default" ("after"), which has all the new paths on.
On the ten logs it is 1.72 times as fast as before, and 1.19 times as fast as the fastest peer, where 4dc6c761 has 0.69. Those are geometric means of the medians' ratios.
The peer is still faster on four logs. [The second benchmark](#each-path-by-itself) turns one path off at a time.

[The last record](keys-first-and-wide-rows.md) had 1.39 and 0.91. Not all of the rise against the peers is ours: each was slower here than there, Polars on `click-spam` by 47%.
Against that record's times of the peers, from another machine and seed, the mean would be 1.08.

## Method

Each benchmark had a virtual machine of 32 AMD EPYC cores and 128 GiB that ran nothing else, though its host had other tenants. Half of the memory was touched once beforehand.
Each time is a whole cold process, from the page cache to Parquet. Ours includes forcing the result to disk, and the peers' does not. The later build's harness drove both builds, in three rounds of:

    harness/run logs WORKLOAD --engines evenjoin,baseline,PEER --baseline DIR --seed 830418 --tables T --runs R --repeats 1

In the second round the baseline went first. Every run finished, with the right count and fingerprint, and none was discarded. Each cell lists the runs in their order.
The cores waited for the host for 19 CPU seconds in all.

## The ten logs at scale 5

Each peer is the one that was fastest in the last record. The others did not run.

| workload | engine | seconds | CPU seconds, user+kernel | MB read | MB shuffled | MB of the result |
| --- | --- | --- | --- | --- | --- | --- |
| `click-spam`: 3548 MB in, 195,037,225 rows out | after | 9.76, 9.49, 8.98 | 184+17, 181+19, 171+19 | 5191, 5147, 5147 | 2156, 3239, 3238 | 3806, 3685, 3652 |
|  | before | 12.37, 11.91, 12.11 | 229+24, 222+24, 228+23 | 6356, 6356, 6358 | 3505, 3505, 3507 | 3790, 3789, 3806 |
|  | Polars | 47.29, 44.13, 35.67 | 773+108, 694+99, 655+96 |  |  | 15007, 14999, 14988 |
| `households`: 3289 MB in, 154,777,414 rows out | after | 10.59, 11.50, 10.20 | 212+20, 225+22, 206+19 | 4372, 4372, 4372 | 2381, 2382, 2381 | 4036, 4058, 4061 |
|  | before | 13.13, 13.25, 12.76 | 264+28, 270+30, 249+28 | 4864, 4863, 4863 | 4969, 4969, 4969 | 3950, 3930, 3917 |
|  | Polars | 29.73, 28.69, 27.49 | 579+89, 556+85, 540+83 |  |  | 9935, 9934, 9939 |
| `shoppers`: 3221 MB in, 95,757,913 rows out | after | 9.27, 9.65, 9.75 | 175+19, 187+19, 183+20 | 5515, 5515, 5515 | 1501, 1502, 1502 | 3560, 3556, 3557 |
|  | before | 13.71, 14.43, 13.77 | 283+32, 297+35, 273+32 | 5415, 5415, 5415 | 5464, 5464, 5464 | 4099, 4100, 4097 |
|  | Sail | 13.96, 14.05, 13.88 | 314+24, 316+24, 306+24 |  |  | 4710, 4710, 4710 |
| `bid-requests`: 3355 MB in, 8,500,000 rows out | after | 6.88, 7.61, 6.75 | 120+11, 130+13, 118+11 | 4360, 4360, 4360 | 0, 0, 0 | 2904, 2904, 2904 |
|  | before | 28.78, 28.18, 26.17 | 505+90, 555+47, 504+44 | 5551, 5551, 5551 | 21748, 21748, 21748 | 2577, 2593, 2598 |
|  | Polars | 9.29, 9.28, 8.54 | 163+39, 168+40, 152+37 |  |  | 2754, 2754, 2754 |
| `look-back`: 3539 MB in, 37,221,305 rows out | after | 8.97, 9.81, 9.88 | 166+18, 180+17, 188+19 | 4927, 4927, 4927 | 1460, 1460, 1460 | 3805, 3802, 3803 |
|  | before | 14.42, 15.15, 15.28 | 280+33, 298+36, 305+36 | 5737, 5737, 5737 | 6981, 6980, 6981 | 3681, 3678, 3676 |
|  | Sail | 11.37, 11.90, 12.03 | 237+11, 250+11, 250+12 |  |  | 5293, 5291, 5292 |
| `labels`: 3317 MB in, 25,000,000 rows out | after | 6.44, 7.01, 6.25 | 104+13, 113+14, 97+12 | 5055, 5055, 5055 | 0, 0, 0 | 2649, 2649, 2649 |
|  | before | 10.80, 11.90, 10.02 | 205+27, 234+30, 187+28 | 8052, 8052, 8052 | 3774, 3774, 3774 | 2932, 2931, 2932 |
|  | Polars | 6.91, 7.13, 7.74 | 122+26, 128+27, 138+30 |  |  | 2930, 2929, 2930 |
| `decoy`: 3505 MB in, 12,162,792 rows out | after | 9.12, 9.37, 9.38 | 145+18, 149+20, 155+19 | 7920, 7920, 7920 | 46, 46, 46 | 2388, 2389, 2387 |
|  | before | 21.38, 18.46, 20.76 | 288+97, 307+46, 287+43 | 10738, 10738, 10738 | 14047, 14047, 14047 | 2650, 2657, 2655 |
|  | Polars | 7.83, 8.25, 7.85 | 70+32, 76+33, 70+32 |  |  | 2465, 2464, 2465 |
| `sparse`: 3369 MB in, 100,019,958 rows out | after | 6.82, 6.23, 5.93 | 113+11, 109+11, 99+10 | 11439, 11439, 11439 | 0, 0, 0 | 3449, 3449, 3449 |
|  | before | 8.65, 8.94, 8.34 | 152+20, 157+22, 145+20 | 4948, 4948, 4948 | 3635, 3635, 3635 | 3522, 3531, 3515 |
|  | Sail | 4.89, 5.13, 4.99 | 114+5, 118+5, 117+5 |  |  | 3706, 3706, 3705 |
| `enrichment`: 3760 MB in, 6,006,607 rows out | after | 7.50, 6.66, 6.48 | 102+31, 102+14, 100+12 | 5964, 5964, 5964 | 0, 0, 0 | 1205, 1205, 1205 |
|  | before | 12.15, 10.12, 9.62 | 183+59, 174+27, 166+27 | 7966, 7966, 7966 | 5759, 5759, 5759 | 1304, 1304, 1304 |
|  | Polars | 5.03, 4.61, 4.51 | 63+24, 59+21, 57+21 |  |  | 1259, 1259, 1259 |
| `conversions`: 3404 MB in, 24,182 rows out | after | 5.73, 4.62, 4.63 | 49+37, 53+9, 52+8 | 4257, 4257, 4257 | 0, 0, 0 | 11, 11, 11 |
|  | before | 9.98, 9.61, 9.54 | 149+30, 152+22, 154+22 | 4924, 4924, 4924 | 3575, 3575, 3575 | 7, 7, 7 |
|  | Sail | 1.65, 1.68, 1.55 | 24+2, 23+2, 23+2 |  |  | 6, 6, 6 |

- **`bid-requests` is not like for like.** Its copied chunks keep the input's Snappy, while Polars writes zstd. Our result has 2,904 MB, and Polars' 2,754 MB. Without copying, it took 8.39 s for 2,348 MB in the second benchmark.
- **`sparse` reads 3.4 times its input** by the harness's count, where the last record has 1.8 times. We did not trace why.
- The result of `conversions` has 11 MB in place of 7.
- `click-spam` still shuffles either 2,156 or 3,239 MB of the same tables. The second benchmark shows that some runs choose a filter of the keys, and others none.
- In the first round, both builds used much more kernel time on the first two workloads, `conversions` and `enrichment`. So did the baseline on `decoy` and `bid-requests`.

## The two that had got slower

| workload | engine | seconds | CPU seconds, user+kernel | MB read | MB shuffled | MB of the result |
| --- | --- | --- | --- | --- | --- | --- |
| `long-text` 6: 10489 MB in, 6,000,000 rows out | after | 11.01, 11.23, 11.47 | 122+15, 130+16, 124+15 | 10603, 10603, 10603 | 0, 0, 0 | 10542, 10542, 10542 |
|  | before | 16.29, 17.71, 18.56 | 253+19, 271+20, 274+20 | 11046, 11046, 11046 | 106, 106, 106 | 12126, 12126, 12126 |
| `zipf-both` 1: 556 MB in, 404,692,295 rows out | after | 4.68, 5.13, 4.66 | 60+12, 70+11, 63+11 | 1040, 1040, 1040 | 515, 514, 515 | 551, 553, 552 |
|  | before | 5.45, 5.72, 5.58 | 60+12, 64+15, 62+12 | 1277, 1277, 1277 | 521, 521, 521 | 570, 571, 570 |

Both are now faster than 4dc6c761 in every pair: by the medians, `long-text` 1.58 times and `zipf-both` 1.19 times.
`long-text` took 6.85 to 16.66 s in the second benchmark at nearly constant CPU time. It forces 10.5 GB to disk, so the disk probably sets its time.

## From Spark SQL

These are runs of `bench enrichment:5` with the engine `evenjoin-sql`. The last record has 18.55 s, and 8.68 s for the statement.

| seconds | the statement alone | CPU seconds, user+kernel | MB read | MB shuffled | MB of the result |
| --- | --- | --- | --- | --- | --- |
| 15.21, 16.04, 15.63 | 7.35, 7.74, 7.21 | 162+20, 161+23, 151+23 | 6111 | 0 | 1205 |

## Part of a night of statements

A script that is not in this repository runs 25 statements of an analytics team over 10 million clicks, 3 million impressions and smaller tables, with a placeholder on 3% of the keys and some bots.
Two warm sessions of PySpark 4.3.0, one stock and one with the jar, took turns, each with 32 cores and a heap of 30 GB. These are single runs, and the cores waited for 21 CPU seconds.
**Only 16 statements were timed.** Four need Iceberg or Delta, which were not installed, and our limit of 340 s ended the pass before the other five had finished.
All 16 used our join and our write, and had stock Spark's columns, count and sum of row hashes. The geometric mean of the gains is 3.3.

| statement | stock Spark, seconds | with the jar, seconds |
| --- | --- | --- |
| `full_join` | 45.2 | 1.6 |
| `left_join` | 10.7 | 1.9 |
| `three_same_key` | 12.9 | 4.3 |
| `four_other_keys` | 9.5 | 5.1 |
| `dedup_sides` | 14.8 | 6.7 |
| `union_sides` | 11.2 | 2.2 |
| `aggregated_side` | 4.2 | 3.0 |
| `count_distinct` | 11.3 | 5.2 |
| `percentiles` | 6.0 | 2.2 |
| `multi_touch` | 11.8 | 7.1 |
| `then_dedup` | 11.2 | 4.0 |
| `then_explode` | 8.5 | 1.9 |
| `then_repartition` | 8.0 | 2.5 |
| `then_sort_within` | 11.1 | 2.8 |
| `then_order_by` | 14.8 | 4.4 |
| `selective` | 2.1 | 0.8 |

## Each path by itself

This ran first, on the commit "Replace the broadcast join by the streamed join", merged with "Copy the streamed side's column chunks", and without the work on Kubernetes and remote shuffles.
"All on" has the same defaults as "after". Each variant changes one setting with `--conf`, or empties `conf/many-cores-jvm.options`. The seed was 830417, and the scale 5 unless one is given.
The variants ran in turn, in the second round in reverse. The cores waited for 10 CPU seconds in all. A cell has one value where all three runs agree.

No run failed, and the manifests of all of a workload's runs had the same number of rows. **The values were not checked.**
For a job that is long enough to record its work, each left file of `households` was linked four times.

| workload | variant | seconds | median over that of all on | CPU seconds, user+kernel | MB shuffled | MB of the result | keys first, or the table |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `click-spam`: 195,133,810 rows out | all on | 11.08, 9.40, 9.03 |  | 207+23, 178+18, 172+15 | 2153, 3238, 2155 | 3823, 3672, 3853 | filter, none, filter |
|  | `sharedTable=never` | 10.01, 9.61, 9.23 | 1.02 | 190+20, 188+18, 177+17 | 3239, 3238, 3239 | 3677, 3668, 3680 | none |
|  | `pageIndexes=false` | 9.76, 8.99, 8.97 | 0.96 | 184+17, 173+17, 175+17 | 3238, 3240, 3237 | 3678, 3649, 3671 | none |
| `households`: 154,781,871 rows out | all on | 10.74, 10.10, 9.99 |  | 215+20, 207+19, 201+19 | 2383 | 4037, 4053, 4066 | filter |
|  | `sharedTable=never` | 10.49, 10.00, 10.35 | 1.02 | 206+18, 203+19, 213+19 | 2383, 2379, 2383 | 4061, 4051, 4056 | filter |
|  | no options for many cores | 11.32, 10.80, 10.70 | 1.07 | 210+22, 203+21, 199+21 | 2383 | 4042, 4058, 4059 | filter |
| `shoppers`: 95,750,149 rows out | all on | 9.51, 9.23, 9.18 |  | 181+18, 178+18, 176+18 | 1502, 1502, 1501 | 3555, 3555, 3553 | bits |
|  | `sharedTable=never` | 9.39, 9.13, 9.16 | 0.99 | 178+18, 174+17, 171+17 | 1502 | 3555, 3554, 3557 | bits |
|  | `pageIndexes=false` | 9.53, 9.28, 9.20 | 1.01 | 181+19, 177+18, 173+18 | 1502 | 3546, 3546, 3547 | bits |
| `look-back`: 37,320,262 rows out | all on | 9.33, 8.85, 8.95 |  | 176+22, 165+17, 168+16 | 1460 | 3802, 3802, 3803 | filter |
|  | `sharedTable=never` | 9.11, 9.14, 8.61 | 1.02 | 172+16, 166+16, 157+16 | 1460 | 3807, 3800, 3803 | filter |
| `labels`: 25,000,000 rows out | all on | 6.89, 6.47, 6.34 |  | 110+12, 101+13, 98+13 | 0 | 2647 | right table |
|  | `sharedTable=never` | 7.47, 7.18, 7.37 | 1.14 | 137+19, 134+18, 140+18 | 3365 | 2859, 2860, 2858 | none |
| `bid-requests`: 8,500,000 rows out | all on | 7.11, 6.81, 6.92 |  | 123+11, 116+11, 124+11 | 0 | 2909 | right table |
|  | `sharedTable=never` | 9.65, 9.69, 9.18 | 1.39 | 197+27, 199+23, 188+21 | 5179 | 2438, 2455, 2454 | none |
|  | `copyChunks=never` | 8.39, 8.68, 8.38 | 1.21 | 158+15, 169+14, 154+13 | 0 | 2348 | right table |
|  | no options for many cores | 7.69, 7.70, 7.43 | 1.11 | 125+14, 130+14, 118+13 | 0 | 2909 | right table |
| `decoy`: 12,223,330 rows out | all on | 9.27, 8.85, 8.69 |  | 140+27, 139+17, 136+18 | 45 | 2399, 2400, 2399 | left table |
|  | `sharedTable=never` | 9.10, 9.11, 9.30 | 1.03 | 162+22, 162+22, 165+23 | 3448, 3448, 3449 | 2470, 2467, 2473 | bits |
|  | `copyChunks=never` | 9.41, 9.07, 8.83 | 1.02 | 152+21, 147+19, 139+19 | 45 | 2399, 2400, 2400 | left table |
| `sparse`: 100,019,748 rows out | all on | 6.07, 6.05, 5.74 |  | 109+10, 105+10, 93+10 | 0 | 3447 | right table |
|  | `sharedTable=never` | 6.20, 6.09, 6.43 | 1.02 | 108+11, 108+10, 108+11 | 390, 391, 389 | 3335, 3332, 3326 | filter |
|  | `copyChunks=never` | 6.26, 6.11, 6.04 | 1.01 | 110+10, 106+9, 104+10 | 0 | 3317 | right table |
|  | no options for many cores | 6.60, 6.43, 6.31 | 1.06 | 108+12, 110+11, 109+11 | 0 | 3447 | right table |
| `enrichment`: 6,006,496 rows out | all on | 6.10, 6.14, 6.21 |  | 97+12, 97+12, 96+12 | 0 | 1205 | left table |
|  | `sharedTable=never` | 6.43, 6.67, 6.51 | 1.06 | 103+13, 111+13, 104+13 | 2253 | 1235, 1237, 1230 | filter |
|  | `copyChunks=never` | 6.22, 6.25, 6.30 | 1.02 | 96+13, 95+12, 96+13 | 0 | 1205 | left table |
| `conversions`: 25,228 rows out | all on | 4.40, 4.34, 4.44 |  | 53+8, 50+8, 51+9 | 0 | 11 | left table |
|  | `sharedTable=never` | 4.73, 4.62, 4.60 | 1.05 | 59+8, 55+9, 58+8 | 47 | 6 | filter |
|  | no options for many cores | 5.19, 5.10, 5.01 | 1.16 | 58+10, 59+10, 56+10 | 0 | 11 | left table |
| `households`, left side four times: 617,080,773 rows out | all on | 25.85, 23.45, 23.27 |  | 648+53, 578+50, 575+49 | 7760 | 9265, 9246, 9273 | filter |
|  | `resume=off` | 23.58, 22.81, 23.11 | 0.99 | 578+49, 564+47, 572+48 | 7760 | 9231, 9209, 9216 | filter |
| `long-text` 6: 6,000,000 rows out | all on | 16.66, 6.85, 6.85 |  | 108+14, 111+14, 111+13 | 0 | 10537 | right table |
|  | `sharedTable=never` | 45.71, 45.11, 26.90 | 6.59 | 342+73, 318+43, 327+43 | 28800 | 12047, 12045, 12046 | none |
|  | `copyChunks=never` | 11.71, 11.46, 10.37 | 1.67 | 266+15, 260+15, 236+14 | 0 | 12133 | right table |
| `lopsided` 10: 250,000,000 rows out | all on | 6.92, 7.31, 7.39 |  | 122+14, 131+15, 135+15 | 3332 | 3805, 3792, 3804 | none |
|  | `sharedTable=never` | 7.22, 7.27, 7.11 | 0.99 | 131+15, 130+15, 132+15 | 3332 | 3804, 3783, 3805 | none |
| `uniform` 15: 411,204,800 rows out | all on | 11.25, 10.58, 10.42 |  | 245+27, 228+24, 227+22 | 7898 | 8338, 8352, 8335 | none |
|  | `sharedTable=never` | 10.98, 10.73, 10.29 | 1.01 | 240+24, 232+25, 222+23 | 7898 | 8335, 8349, 8337 | none |

- **The streamed join,** with the copying that depends on it, saves 28% of the time on `bid-requests` and 12% on `labels`. Without copying, it saves 13% on `bid-requests`.
  On `enrichment` and `conversions` it saves 5 to 6%. On `decoy` and `sparse` the ranges overlap, though `decoy` uses 15% less CPU.
- The planner does not stream the other four logs, `uniform` or `lopsided`. There the setting changes the medians by at most 2.5%, which shows the noise.
- **`sharedTable=never` is now very slow on `long-text`.** The broadcast join is gone, so it shuffles 28.8 GB. That row is no measure of the gain over the old join.
- **Copied chunks** save 40% of the time and 55% of the CPU on `long-text`, whose result is 13% smaller. Its first run, just after the tables were generated, was slower than any without copying.
  They save 18% on `bid-requests`, whose result is 24% larger. On `sparse` the result is 4% larger, and the ranges of the times overlap. On `decoy` and `enrichment` the result's size does not change, so probably nothing is copied.
  `labels`, an inner join, was not run without them.
- **The JVM's options for many cores** save 0.4 to 0.9 s, in each of the 12 pairs.
- **Recording work for a resume** costs 1.5% by the medians. It was slower in each pair, by 10%, 3% and 1%.
- **Page indexes** cost no time on `shoppers`, and 0.2% of the bytes. On `click-spam` the median is 5% longer with them, but two of those three runs chose another plan.
