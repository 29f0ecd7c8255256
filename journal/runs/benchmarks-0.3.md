# The benchmarks of 0.3 on one machine

This is every run behind [the benchmarks](../../docs/benchmarks.md) at the release of 0.3. The night meets its goals in total. The goals against DuckDB, Sail and Polars are all missed.

| goal | must | measured | |
| --- | --- | --- | --- |
| logs where the fastest peer needs 30 s: mean; worst | 1.5x; 1x | 1.39x of ten, 1.15x of the eight above 4 GB; 0.72x | missed |
| logs of 3 to 4 GB | 1.2x; 0.7x | 1.19x; 0.37x | missed |
| the 20 narrow workloads | 2x; 1x | 1.87x; 0.99x | missed |
| shuffle over input: any flat log; `enrichment` | 1.2; 0.6 | at scale 5, 0.72; 0. Large, 1.05; 0.61. Large nested logs have up to 1.55 | met but for large `enrichment` |
| no workload over 5% slower than 4dc6c761 | | none, once `composite` was shuffled again; `nightly` was not compared | met |
| the whole night against stock Spark | 3x | 3.93x | met |
| the 13 statements that gained nothing at 4dc6c761 | 2x | 2.83x | met |
| a chain's time over that of its split | 1.0 | 1.47 and 1.48 | missed |
| statements with an atomic commit | 25 | 24 with our writer, and one with Iceberg's own commit | met |
| any one statement | no slower | `iceberg_merge` has 0.92x | missed |

There was no time for the night on 8 cores, TPC-H, TPC-DS, CSV, the warm CPU over the floor, or the large logs on the last code.

## Method

There were four benchmarks, each on a new virtual machine of 32 AMD EPYC cores, 128 GiB and under 80 GB of disk. It ran nothing else, though its host had other tenants. 88 GiB of its memory were touched once beforehand.

| benchmark | commit | seed | what ran | CPU seconds spent waiting for the host |
| --- | --- | --- | --- | --- |
| 1 | 0aa0221e | 910732 | the first four large logs | 22 |
| 2 | 4ee76350 | 910732 | the other four, and the narrow workloads | 183 |
| 3 | 51fa5bbf | 910733 | the logs at scale 5, and three narrow workloads | 22 |
| 4 | fde4e926 | 910733 | the night, Spark SQL and the batch | 45 |

The last speed changes lie between the second and the third, and only `evenWaves` between the third and the fourth. Each round of a workload was:

    harness/run logs WORKLOAD:SCALE --engines ENGINES --baseline DIR --seed SEED --tables T --runs R --repeats 1 --peer-limit 1.0

So a peer was stopped once it had taken as long as the fastest peer before it. Every run that finished had the right count and fingerprint. Each cell lists the runs in their order.

## Large logs

`decoy` had one round, because time ran out. We did not trace why Sail failed on it.

| workload | engine | seconds | CPU seconds, user+kernel | MB read | MB shuffled | MB of the result |
| --- | --- | --- | --- | --- | --- | --- |
| `conversions` 60: 40821 MB in, 292,250 rows out | 0.3 | 10.22, 9.65, 10.35 | 200+20, 189+18, 202+20 | 43587, 43587, 43587 | 0, 0, 0 | 118, 118, 118 |
|  | DuckDB | 7.31 | 135+35 |  |  | 70 |
|  | Polars | 7.20, 7.32, 7.80 | 122+38, 129+40, 139+43 |  |  | 67, 67, 67 |
|  | Sail | stopped after 8 |  |  |  |  |
| `enrichment` 40: 29796 MB in, 48,052,281 rows out | 0.3 | 28.47, 28.06, 28.25 | 572+71, 619+76, 561+66 | 40325, 40325, 40325 | 18138, 18123, 18138 | 9860, 9856, 9866 |
|  | DuckDB | 26.57, 26.51, 24.73 | 518+119, 527+114, 468+120 |  |  | 10393, 10392, 10393 |
|  | Polars | stopped after 27 |  |  |  |  |
|  | Sail | stopped after 27 |  |  |  |  |
| `sparse` 32: 21564 MB in, 640,126,591 rows out | 0.3 | 20.58, 30.69, 21.45 | 498+42, 428+38, 458+38 | 70218, 70217, 70218 | 0, 0, 0 | 22069, 22069, 22069 |
|  | DuckDB | stopped after 31 |  |  |  |  |
|  | Polars | stopped after 31 |  |  |  |  |
|  | Sail | 30.15, 29.25, 28.06 | 796+34, 777+33, 747+32 |  |  | 23712, 23709, 23710 |
| `decoy` 18: 12558 MB in, 43,992,706 rows out | 0.3 | 28.81 | 491+61 | 29864 | 15919 | 9036 |
|  | DuckDB | stopped after 32 |  |  |  |  |
|  | Polars | 31.74 | 403+162 |  |  | 8390 |
|  | Sail | failed after 13 |  |  |  |  |
| `look-back` 13: 9227 MB in, 98,125,375 rows out | 0.3 | 18.63, 15.70, 16.05 | 397+33, 351+29, 356+31 | 10593, 10592, 10592 | 3782, 3781, 3781 | 9905, 9875, 9918 |
|  | DuckDB | stopped after 32 |  |  |  |  |
|  | Polars | 31.47, 28.99, 30.01 | 566+132, 593+134, 600+140 |  |  | 14712, 14709, 14732 |
|  | Sail | 33.75 | 672+37 |  |  | 14060 |
| `shoppers` 12: 7732 MB in, 229,815,860 rows out | 0.3 | 17.88, 16.91, 16.57 | 404+42, 381+36, 372+36 | 12148, 12148, 12148 | 3614, 3614, 3614 | 8593, 8593, 8595 |
|  | DuckDB | 27.56, 27.92, 27.75 | 625+108, 640+113, 613+105 |  |  | 8618, 8618, 8617 |
|  | Polars | stopped after 28 |  |  |  |  |
|  | Sail | stopped after 28 |  |  |  |  |
| `labels` 26: 17134 MB in, 130,000,000 rows out | 0.3 | 29.73, 32.09, 25.25 | 481+52, 499+53, 544+59 | 21490, 21490, 21490 | 17922, 17922, 17922 | 14902, 14898, 14898 |
|  | DuckDB | stopped after 29 |  |  |  |  |
|  | Polars | 28.79, 28.77, 35.79 | 641+110, 635+110, 696+112 |  |  | 15256, 15256, 15255 |
|  | Sail | stopped after 29 |  |  |  |  |
| `bid-requests` 16: 10738 MB in, 27,200,000 rows out | 0.3 | 23.60, 21.80, 20.82 | 501+43, 459+40, 483+44 | 13737, 13737, 13737 | 16660, 16660, 16660 | 7778, 7733, 7764 |
|  | DuckDB | stopped after 24 |  |  |  |  |
|  | Polars | 23.68 | 491+109 |  |  | 8819 |
|  | Sail | 22.96, 22.30, 23.58 | 497+23, 492+24, 527+24 |  |  | 8634, 8634, 8635 |

These are the seconds of the stages in each second run, from the manifest. The rest is the start, the gaps between stages, the commit and the exit.

| workload | form | profile | keys, filter, sizes or build | route | join | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| `conversions` | left table | 1.6 | 0.4 | 4.5 | | 3.2 |
| `enrichment` | filter | 1.8 | 1.2 | 8.7 | 12.0 | 4.4 |
| `sparse` | right table | 3.5 | 0.7 | 11.0 | | 15.5 |
| `look-back` | filter | 1.0 | 0.4 | 8.0 | 3.1 | 3.2 |
| `shoppers` | bits | 0.7 | 2.4 | 7.3 | 3.6 | 2.9 |
| `labels` | a plain shuffle | 0.9 | 0.3 | 6.6 | 18.9 | 5.4 |
| `bid-requests` | a plain shuffle | 0.7 | 0.3 | 6.2 | 9.2 | 5.4 |

- **A larger input does not always raise our lead,** although our start counts for less. `enrichment`, `labels`, `bid-requests` and `decoy` are streamed at scale 5, and shuffled here. We suppose that their tables pass the limit on memory, but did not confirm it.
- **Runs with large results vary.** The second run of `sparse` lost 10 s outside its stages, and the second of `labels` spent twice as long writing as the third. Neither used more CPU. We suspect the disk.
- **`sparse` read 3.26 times its input.** At scale 5, the later code reads 2.40 times.

## The ten logs at scale 5

Each round began with another of the three engines. The mean against the peers is 1.19, as in [the last record](streamed-joins-and-copied-chunks.md). Against 4dc6c761 it rose from 1.72 to 1.80. Polars took 32 s on `click-spam` here, and 44 s there.

| workload | engine | seconds | CPU seconds, user+kernel | MB read | MB shuffled | MB of the result |
| --- | --- | --- | --- | --- | --- | --- |
| `conversions` 5: 3402 MB in, 24,151 rows out | 0.3 | 4.18, 4.33, 4.15 | 49+6, 49+7, 49+6 | 4245, 4245, 4245 | 0, 0, 0 | 11, 11, 11 |
|  | 4dc6c761 | 9.23, 9.61, 8.82 | 149+21, 156+22, 139+18 | 4921, 4921, 4921 | 3575, 3575, 3575 | 7, 7, 7 |
|  | Sail | 1.56, 1.60, 1.56 | 23+2, 23+2, 22+2 |  |  | 6, 6, 6 |
| `enrichment` 5: 3760 MB in, 6,006,414 rows out | 0.3 | 6.23, 6.06, 5.83 | 90+14, 89+14, 85+13 | 5902, 5902, 5902 | 0, 0, 0 | 1206, 1206, 1206 |
|  | 4dc6c761 | 9.95, 10.35, 9.31 | 171+28, 172+27, 153+29 | 7967, 7967, 7967 | 5786, 5786, 5786 | 1305, 1305, 1305 |
|  | Polars | 4.71, 4.53, 4.55 | 58+22, 57+21, 54+20 |  |  | 1259, 1259, 1259 |
| `sparse` 5: 3369 MB in, 100,019,827 rows out | 0.3 | 5.47, 5.34, 4.97 | 81+9, 82+10, 76+9 | 8089, 8090, 8090 | 0, 0, 0 | 3434, 3434, 3434 |
|  | 4dc6c761 | 8.53, 8.67, 7.97 | 146+20, 144+21, 138+19 | 4979, 4979, 4979 | 3617, 3617, 3617 | 3525, 3525, 3529 |
|  | Sail | 4.77, 4.72, 4.61 | 111+4, 112+4, 108+4 |  |  | 3706, 3706, 3706 |
| `decoy` 5: 3504 MB in, 12,183,484 rows out | 0.3 | 8.59, 8.48, 8.41 | 132+18, 134+20, 128+17 | 6995, 6995, 6995 | 46, 46, 46 | 2392, 2391, 2392 |
|  | 4dc6c761 | 18.28, 18.00, 18.52 | 290+58, 297+44, 288+44 | 10942, 10942, 10942 | 13964, 13964, 13964 | 2659, 2651, 2652 |
|  | Polars | 8.52, 7.77, 7.91 | 70+33, 74+33, 71+32 |  |  | 2452, 2453, 2452 |
| `bid-requests` 5: 3356 MB in, 8,500,000 rows out | 0.3 | 6.74, 7.44, 6.93 | 113+11, 140+12, 118+12 | 4359, 4359, 4359 | 0, 0, 0 | 2901, 2901, 2901 |
|  | 4dc6c761 | 30.18, 28.12, 25.73 | 496+87, 527+44, 484+40 | 5553, 5553, 5553 | 21751, 21751, 21751 | 2586, 2562, 2574 |
|  | Polars | 9.12, 9.70, 9.35 | 165+40, 172+41, 166+40 |  |  | 2758, 2759, 2760 |
| `labels` 5: 3322 MB in, 25,000,000 rows out | 0.3 | 5.88, 6.19, 5.69 | 92+12, 93+13, 87+11 | 5052, 5052, 5052 | 0, 0, 0 | 2650, 2650, 2650 |
|  | 4dc6c761 | 10.50, 10.70, 10.79 | 200+28, 209+24, 208+26 | 8160, 8160, 8160 | 3773, 3773, 3773 | 2931, 2931, 2931 |
|  | Polars | 6.55, 7.02, 6.64 | 115+25, 124+27, 112+25 |  |  | 2929, 2929, 2929 |
| `look-back` 5: 3512 MB in, 37,098,771 rows out | 0.3 | 8.91, 9.52, 8.82 | 162+18, 175+18, 162+17 | 4881, 4881, 4881 | 1450, 1450, 1450 | 3750, 3748, 3746 |
|  | 4dc6c761 | 14.56, 14.49, 14.43 | 278+34, 284+35, 273+33 | 5702, 5702, 5702 | 6896, 6896, 6896 | 3649, 3649, 3649 |
|  | Sail | 11.07, 11.57, 11.22 | 238+12, 257+12, 244+11 |  |  | 5249, 5246, 5247 |
| `shoppers` 5: 3223 MB in, 95,756,850 rows out | 0.3 | 9.18, 9.79, 9.33 | 173+19, 192+20, 180+19 | 5452, 5452, 5452 | 1501, 1501, 1501 | 3562, 3563, 3564 |
|  | 4dc6c761 | 13.40, 14.83, 13.39 | 265+31, 291+34, 267+32 | 5263, 5264, 5263 | 5462, 5463, 5463 | 4096, 4098, 4099 |
|  | Sail | 13.55, 13.80, 13.64 | 305+25, 310+25, 300+23 |  |  | 4712, 4712, 4712 |
| `households` 5: 3279 MB in, 154,748,490 rows out | 0.3 | 10.36, 10.37, 9.80 | 208+21, 203+21, 194+20 | 4329, 4329, 4329 | 2373, 2373, 2373 | 4014, 4015, 4012 |
|  | 4dc6c761 | 13.47, 13.51, 12.50 | 264+29, 270+30, 251+28 | 4859, 4859, 4859 | 5038, 5038, 5038 | 3916, 3915, 3917 |
|  | Polars | 26.30, 26.66, 24.37 | 553+92, 570+93, 514+81 |  |  | 9888, 9887, 9888 |
| `click-spam` 5: 3538 MB in, 193,702,290 rows out | 0.3 | 8.92, 9.42, 9.41 | 168+17, 172+19, 180+19 | 5038, 5038, 5038 | 2153, 2153, 2152 | 3811, 3802, 3829 |
|  | 4dc6c761 | 12.23, 11.96, 11.57 | 218+22, 224+22, 206+22 | 6325, 6327, 6319 | 3530, 3533, 3524 | 3792, 3778, 3809 |
|  | Polars | 34.05, 31.73, 30.38 | 694+100, 703+100, 631+89 |  |  | 14940, 14927, 14935 |

## The narrow workloads

For lack of time, each peer ran once, and so did both builds on seven of the 20.

| workload | engine | seconds | CPU seconds, user+kernel | MB read | MB shuffled | MB of the result |
| --- | --- | --- | --- | --- | --- | --- |
| `wide` 6: 1913 MB in, 32,832,628 rows out | 0.3 | 7.05, 7.24, 7.12 | 129+17, 133+17, 133+17 | 2792, 2792, 2792 | 5053, 5054, 5053 | 2059, 2047, 2054 |
|  | 4dc6c761 | 8.77, 8.85, 9.23 | 149+25, 153+22, 157+23 | 3450, 3448, 3452 | 5224, 5225, 5225 | 2099, 2105, 2101 |
|  | Sail | 7.03 | 169+9 |  |  | 3368 |
| `nested` 4: 833 MB in, 172,029,615 rows out | 0.3 | 5.65, 5.63, 5.79 | 95+10, 99+10, 100+10 | 1638, 1638, 1638 | 1128, 1128, 1128 | 733, 735, 733 |
|  | 4dc6c761 | 8.26, 8.49, 8.62 | 141+19, 147+19, 147+18 | 1627, 1627, 1627 | 5672, 5672, 5672 | 734, 735, 735 |
|  | DuckDB | 9.01 | 221+23 |  |  | 1682 |
| `uuids` 5: 4400 MB in, 80,246,071 rows out | 0.3 | 8.18, 7.98, 8.00 | 168+17, 160+17, 161+18 | 6078, 6078, 6078 | 5890, 5890, 5890 | 3704, 3698, 3691 |
|  | 4dc6c761 | 9.30, 9.35, 9.37 | 172+22, 168+24, 169+23 | 6913, 6913, 6913 | 5972, 5972, 5972 | 3709, 3718, 3700 |
|  | Sail | 11.02 | 296+13 |  |  | 7828 |
| `zipf` 8: 3598 MB in, 205,639,091 rows out | 0.3 | 7.78, 7.57, 7.56 | 147+21, 141+20, 139+20 | 4403, 4403, 4403 | 3806, 3806, 3807 | 3508, 3524, 3551 |
|  | 4dc6c761 | 8.36, 8.50, 8.52 | 139+22, 141+21, 143+21 | 4613, 4613, 4613 | 3842, 3842, 3842 | 3519, 3533, 3524 |
|  | DuckDB | 10.27 | 232+24 |  |  | 6605 |
| `lopsided` 10: 3403 MB in, 250,000,000 rows out | 0.3 | 6.77, 6.93, 6.75 | 122+15, 125+16, 124+15 | 3596, 3596, 3596 | 3332, 3332, 3332 | 3804, 3827, 3815 |
|  | 4dc6c761 | 8.19, 7.83, 8.16 | 132+17, 132+17, 139+18 | 3884, 3884, 3884 | 3379, 3379, 3379 | 3805, 3803, 3826 |
|  | Sail | 9.21 | 244+6 |  |  | 8434 |
| `small-groups` 9: 8683 MB in, 179,960,673 rows out | 0.3 | 9.56, 10.22, 9.62 | 184+23, 192+24, 183+22 | 9651, 9651, 9651 | 5449, 5449, 5449 | 3507, 3500, 3489 |
|  | 4dc6c761 | 10.89, 10.63, 10.70 | 185+28, 183+26, 183+26 | 9688, 9688, 9688 | 5499, 5498, 5499 | 3518, 3533, 3524 |
|  | Sail | 12.94 | 320+16 |  |  | 6850 |
| `composite` 3: 4082 MB in, 195,824,856 rows out | 0.3 | 8.49, 8.41, 7.66 | 141+13, 144+13, 130+12 | 6663, 6663, 6663 | 4, 4, 4 | 2796, 2796, 2796 |
|  | 4dc6c761 | 7.66, 6.95, 7.67 | 115+18, 105+15, 117+18 | 6965, 6965, 6965 | 2332, 2332, 2332 | 2090, 2087, 2086 |
|  | DuckDB | 11.23 | 259+28 |  |  | 4010 |
| `day-window` 2.3: 1340 MB in, 178,285,916 rows out | 0.3 | 7.30, 6.56, 6.48 | 123+13, 105+12, 103+12 | 2448, 2450, 2449 | 1386, 1388, 1387 | 1554, 1556, 1518 |
|  | 4dc6c761 | 8.04, 8.00, 7.90 | 115+16, 111+16, 109+16 | 2741, 2741, 2740 | 1372, 1372, 1371 | 1550, 1536, 1627 |
|  | Polars | 9.96 | 215+22 |  |  | 3757 |
| `time-sorted` 4.5: 1632 MB in, 240,942,129 rows out | 0.3 | 6.88, 7.43, 8.29 | 102+14, 112+14, 128+16 | 6824, 6824, 6824 | 1702, 1702, 1702 | 1903, 1908, 1905 |
|  | 4dc6c761 | 8.84, 8.66, 8.82 | 114+16, 117+16, 108+16 | 6909, 6909, 6909 | 1713, 1713, 1713 | 1897, 1890, 1898 |
|  | DuckDB | 13.00 | 181+14 |  |  | 2929 |
| `placeholder` 6: 2238 MB in, 340,174,224 rows out | 0.3 | 7.01, 7.61, 6.39 | 118+16, 131+16, 111+14 | 2956, 2956, 2955 | 2826, 2826, 2826 | 2359, 2356, 2354 |
|  | 4dc6c761 | 8.02, 7.54, 6.95 | 126+17, 123+18, 109+15 | 3158, 3158, 3158 | 2855, 2855, 2855 | 2358, 2358, 2358 |
|  | DuckDB | 11.43 | 269+27 |  |  | 3478 |
| `attribution` 0.74: 421 MB in, 15,746,946 rows out | 0.3 | 5.44 | 74+7 | 881 | 14 | 323 |
|  | 4dc6c761 | 5.70 | 60+10 | 1291 | 465 | 279 |
|  | DuckDB | 10.71 | 272+5 |  |  | 376 |
| `mid-keys` 0.5: 259 MB in, 376,251,666 rows out | 0.3 | 3.83, 3.83, 4.26 | 45+8, 47+8, 50+8 | 519, 519, 519 | 348, 348, 348 | 278, 279, 279 |
|  | 4dc6c761 | 4.44, 4.70, 4.69 | 46+10, 50+11, 51+10 | 714, 714, 714 | 347, 347, 347 | 279, 279, 279 |
|  | Polars | 9.28 | 164+44 |  |  | 2377 |
| `mid-products` 1.8: 571 MB in, 360,030,702 rows out | 0.3 | 4.34 | 59+8 | 989 | 666 | 506 |
|  | 4dc6c761 | 5.07 | 58+10 | 1022 | 671 | 506 |
|  | Polars | 10.42 | 192+20 |  |  | 5724 |
| `three-percent` 0.058: 33 MB in, 363,065,446 rows out | 0.3 | 3.49, 3.55, 3.41 | 38+5, 40+5, 39+5 | 352, 348, 352 | 64, 64, 64 | 49, 49, 49 |
|  | 4dc6c761 | 4.04, 3.89, 4.04 | 36+7, 33+7, 34+7 | 346, 346, 346 | 65, 65, 65 | 52, 51, 51 |
|  | Polars | 7.89 | 144+22 |  |  | 3099 |
| `analysts` 0.5: 315 MB in, 291,003,823 rows out | 0.3 | 4.46, 4.21, 4.24 | 65+7, 60+7, 56+7 | 628, 627, 628 | 335, 335, 335 | 321, 321, 321 |
|  | 4dc6c761 | 4.62, 4.80, 4.82 | 51+10, 51+10, 51+10 | 889, 889, 889 | 342, 342, 342 | 328, 328, 329 |
|  | DuckDB | 12.16 | 292+25 |  |  | 2698 |
| `nightly` 1: 563 MB in, 603,886,868 rows out | 0.3 | 4.42 | 59+8 | 1048 | 608 | 561 |
|  | 9877ce3 | 5.00 | 60+8 | 1250 | 984 | 605 |
|  | DuckDB | 16.80 | 419+40 |  |  | 6209 |
| `grocery` 1: 35 MB in, 1,097,353,259 rows out | 0.3 | 4.49 | 64+7 | 148 | 176 | 69 |
|  | 4dc6c761 | 4.74 | 48+10 | 159 | 188 | 69 |
|  | Polars | 18.41 | 349+78 |  |  | 2711 |
| `uniform` 15: 8622 MB in, 411,211,293 rows out | 0.3 | 10.82 | 228+32 | 9581 | 7899 | 8339 |
|  | 4dc6c761 | 12.01 | 238+30 | 9904 | 7970 | 8295 |
|  | Sail | 19.18 | 530+19 |  |  | 14492 |
| `zipf-both` 1: 556 MB in, 405,838,710 rows out | 0.3 | 4.39 | 58+10 | 1028 | 514 | 548 |
|  | 4dc6c761 | 5.24 | 58+12 | 1269 | 520 | 568 |
|  | Polars | 12.25 | 241+44 |  |  | 4688 |
| `long-text` 6: 10490 MB in, 6,000,000 rows out | 0.3 | 7.16 | 117+14 | 10605 | 0 | 10544 |
|  | 4dc6c761 | 11.62 | 244+18 | 10996 | 106 | 12126 |
|  | DataFusion | 10.77 | 251+46 |  |  | 11417 |

`composite` was 10% slower than with 4dc6c761 and wrote a third more, as it was streamed. Since a21bb35c, it and `attribution` are shuffled again. These runs are of the third benchmark:

| workload | engine | seconds | CPU seconds, user+kernel | MB read | MB shuffled | MB of the result |
| --- | --- | --- | --- | --- | --- | --- |
| `nightly` 1: 563 MB in, 610,435,527 rows out | 0.3 | 4.34, 4.69, 4.83 | 60+10, 66+11, 67+11 | 1048, 1048, 1048 | 607, 607, 607 | 558, 558, 558 |
|  | 9877ce3 | 5.09, 5.20, 5.80 | 61+9, 62+9, 69+10 | 1250, 1250, 1250 | 984, 984, 984 | 606, 606, 606 |
| `composite` 3: 4082 MB in, 200,223,305 rows out | 0.3 | 6.51, 6.40, 6.24 | 109+17, 107+14, 106+13 | 6372, 6372, 6372 | 2316, 2316, 2316 | 2092, 2094, 2099 |
|  | 4dc6c761 | 7.49, 7.84, 7.36 | 114+17, 117+17, 112+16 | 6974, 6974, 6974 | 2333, 2334, 2334 | 2092, 2086, 2088 |
| `attribution` 0.74: 421 MB in, 15,746,237 rows out | 0.3 | 4.98, 5.02, 4.99 | 60+9, 60+9, 62+9 | 778, 781, 777 | 458, 460, 457 | 286, 284, 285 |
|  | 4dc6c761 | 6.64, 6.33, 6.25 | 70+12, 67+11, 63+12 | 1288, 1287, 1288 | 466, 465, 466 | 279, 280, 280 |

## The night

PySpark 4.1.4 ran with Iceberg 1.12.0, Delta 4.4.1 and dbt-spark 1.9.3, on 10 million clicks and 3 million impressions, with 32 threads, 30 GB and 256 shuffle partitions.
One session with the jar and one without took turns, three times for each statement. New sessions began at `left_join`, `selective` and `full_join`, each with one untimed run of `aggregated_side`. So a first run is partly cold.
Stock Spark read the same columns, count and sum of row hashes from each of the jar's results as from its own first one. All the large joins were evenjoin's, and so were all writes but that of `iceberg_merge`.

| statement | Spark, s | jar, s | Spark's tasks, CPU s | the jar's tasks, CPU s | result, MB: Spark; jar |
| --- | --- | --- | --- | --- | --- |
| `left_join` | 10.13, 9.32, 9.48 | 2.01, 1.15, 1.07 | 78, 62, 63 | 23, 14, 14 | 220; 243 |
| `dedup_sides` | 13.00, 11.21, 10.35 | 5.64, 3.28, 3.13 | 152, 102, 97 | 111, 58, 56 | 225; 241 |
| `union_sides` | 9.80, 8.91, 8.61 | 2.05, 1.13, 1.08 | 79, 62, 61 | 18, 16, 16 | 214; 231 |
| `aggregated_side` | 3.39, 3.48, 3.46 | 2.82, 2.75, 2.79 | 65, 68, 67 | 34, 31, 32 | 254; 250 |
| `three_same_key` | 11.81, 11.63, 11.33 | 3.78, 2.89, 2.55 | 96, 74, 79 | 38, 33, 31 | 240; 251 |
| `three_same_key`, split |  | 2.04, 1.97, 1.89 |  | 28, 26, 25 | 251 |
| `four_other_keys` | 10.95, 7.25, 7.21 | 4.10, 3.24, 3.31 | 187, 115, 110 | 55, 46, 46 | 344; 462 |
| `four_other_keys`, split |  | 2.61, 2.24, 2.20 |  | 37, 29, 29 | 341 |
| `iceberg_overwrite` | 9.08, 8.56, 8.00 | 2.56, 1.97, 1.91 | 111, 86, 82 | 35, 30, 29 | 313; 337 |
| `iceberg_merge` | 7.62, 4.98, 4.83 | 7.37, 5.38, 5.44 | 133, 77, 74 | 110, 65, 72 | 245; 263 |
| `delta_overwrite` | 19.84, 16.31, 15.81 | 4.72, 3.25, 3.13 | 139, 105, 104 | 40, 36, 34 | 343; 330 |
| `delta_merge` | 9.00, 8.24, 7.86 | 9.86, 7.59, 7.27 | 135, 127, 117 | 138, 98, 96 | 245; 260 |
| `selective` | 2.83, 1.87, 1.80 | 0.81, 0.59, 0.52 | 54, 28, 27 | 6, 4, 4 | 5; 5 |
| `wide_json` | 7.02, 6.02, 5.62 | 2.58, 1.65, 1.43 | 62, 47, 43 | 34, 23, 20 | 161; 149 |
| `lookback_tonight` | 2.48, 1.51, 1.58 | 1.20, 0.81, 0.76 | 40, 21, 22 | 7, 6, 6 | 0; 0 |
| `lookback_tomorrow` | 1.48, 1.56, 1.47 | 0.81, 0.69, 0.72 | 21, 21, 21 | 7, 7, 7 | 0; 0 |
| `count_distinct` | 9.98, 8.81, 8.42 | 5.12, 3.23, 2.86 | 97, 72, 67 | 80, 58, 52 | 0; 0 |
| `percentiles` | 4.61, 4.00, 3.96 | 1.68, 1.31, 1.10 | 46, 33, 30 | 22, 17, 16 | 0; 0 |
| `multi_touch` | 11.17, 9.11, 9.13 | 5.74, 4.00, 4.01 | 184, 120, 121 | 120, 78, 81 | 317; 414 |
| `then_dedup` | 9.66, 9.04, 8.54 | 3.18, 2.33, 2.36 | 88, 68, 66 | 65, 43, 43 | 155; 178 |
| `then_explode` | 7.86, 7.39, 7.23 | 1.97, 0.95, 0.93 | 52, 38, 37 | 43, 17, 17 | 31; 20 |
| `then_repartition` | 7.56, 7.87, 7.62 | 2.05, 1.76, 1.75 | 83, 82, 82 | 32, 27, 27 | 312; 333 |
| `then_sort_within` | 10.59, 10.08, 10.10 | 2.67, 1.64, 1.83 | 91, 81, 76 | 62, 34, 35 | 308; 280 |
| `then_order_by` | 13.48, 12.87, 12.79 | 3.84, 2.63, 2.92 | 112, 110, 110 | 82, 52, 60 | 292; 280 |
| `bucketed` | 8.95, 8.34, 8.15 | 1.05, 1.02, 1.06 | 69, 48, 48 | 14, 13, 13 | 232; 238 |
| `dbt_model` | 16.44, 13.88, 13.82 | 5.31, 2.83, 2.97 | 80, 80, 78 | 27, 26, 26 | 343; 341 |
| `full_join` | 44.61, 42.28, 43.48 | 1.64, 1.06, 0.94 | 137, 106, 107 | 20, 14, 13 | 297; 258 |

The split of `three_same_key` writes the clicks with their conversions, and then joins the impressions. That of `four_other_keys` writes after each of its first two joins. Each split ran after its chain, so its code was a little warmer.
The chain of four tables writes 462 MB, where its split and Spark write about 340. `multi_touch` also writes 31% more than Spark.

## Spark SQL and a batch

Each process joined `enrichment` 5 three times, and the two kinds took turns. Each result had the count and the sum of row hashes of DuckDB's join.

| seconds | the whole process | opening the session and tables | first join | second | third |
| --- | --- | --- | --- | --- | --- |
| PySpark 4.1.4 with the jar | 25.61, 24.87, 25.44 | 9.17, 8.25, 8.28 | 6.87, 6.73, 7.01 | 3.67, 3.60, 3.62 | 2.85, 3.07, 3.21 |
| `evenjoin batch --jobs 1 --no-sharing` | 13.00, 11.95, 12.21 | | | | |

A first attempt, in the third benchmark, gave no times: the checking script used a method that DuckDB's Python package no longer has.
