# Keys first and wide rows, against 4dc6c761

These runs compare 4dc6c761 ("before") with the commit "Describe the new defaults, and expect a list of split bytes to be read" ("after"), which has the new paths on by default.
On the ten logs it is 1.39 times as fast as before, and 0.91 times as fast as the fastest peer, where 4dc6c761 has 0.65. Those are geometric means of the medians' ratios.
`households` gained nothing, and `long-text` and `zipf-both` got slower. The changes were timed together, so these runs do not say what each gains by itself.

## Method

Two virtual machines of 32 AMD EPYC cores and 128 GiB ran nothing else, though their hosts had other tenants. One ran the ten logs, and the other all the rest. Up to half of the memory was touched once beforehand.
Each time is a whole cold process, from the page cache to zstd Parquet. Ours includes forcing the result to disk, and the peers' does not. The later build's harness drove both builds, in three rounds of:

    harness/run logs WORKLOAD --engines evenjoin,baseline,PEER --baseline DIR --seed SEED --tables T --runs R --repeats 1

In the second round the baseline went first. Every finished run had the right count and fingerprint, except that the CSV join was only counted. Each cell lists the runs in their order.

## The ten logs at scale 5

The seed was 719304. Each peer is the one that was [fastest earlier](../log-workloads.md). On `decoy` all three ran, with `--peer-limit 1.3`. The cores waited for the host for 54, 2 and 2 CPU seconds in the three rounds.

| workload | engine | seconds | CPU seconds, user+kernel | MB read | MB shuffled | MB of the result |
| --- | --- | --- | --- | --- | --- | --- |
| `click-spam`: 3550 MB in, 193,880,068 rows out | after | 9.96, 9.80, 9.94 | 170+22, 162+18, 169+19 | 4808, 4849, 4849 | 3240, 2155, 2155 | 3665, 3857, 3815 |
|  | before | 11.92, 11.35, 11.71 | 211+23, 197+23, 209+22 | 6356, 6357, 6356 | 3504, 3505, 3504 | 3824, 3788, 3810 |
|  | Polars | 32.28, 29.94, 28.59 | 711+97, 585+84, 611+85 |  |  |  |
| `households`: 3290 MB in, 154,762,871 rows out | after | 12.75, 12.67, 12.57 | 232+32, 232+31, 232+30 | 4235, 4235, 4235 | 2399, 2399, 2393 | 4081, 4075, 4094 |
|  | before | 12.68, 12.47, 12.63 | 247+27, 243+27, 251+28 | 4866, 4866, 4866 | 5019, 5019, 5019 | 3947, 3965, 3947 |
|  | Polars | 24.48, 23.59, 25.09 | 509+79, 487+76, 520+83 |  |  |  |
| `shoppers`: 3221 MB in, 95,754,389 rows out | after | 11.50, 11.26, 12.28 | 198+27, 197+25, 217+29 | 5087, 5087, 5087 | 1520, 1516, 1520 | 3562, 3562, 3566 |
|  | before | 13.26, 13.46, 13.65 | 267+32, 272+31, 275+33 | 5389, 5389, 5389 | 5464, 5464, 5464 | 4097, 4099, 4098 |
|  | Sail | 12.82, 13.25, 13.06 | 292+23, 290+22, 291+22 |  |  |  |
| `look-back`: 3543 MB in, 37,298,203 rows out | after | 12.46, 10.75, 10.20 | 212+23, 179+20, 167+21 | 4143, 4142, 4142 | 1466, 1467, 1466 | 3806, 3805, 3806 |
|  | before | 15.84, 14.01, 14.06 | 317+37, 278+35, 274+32 | 5747, 5747, 5747 | 7026, 7027, 7027 | 3677, 3677, 3676 |
|  | Sail | 12.46, 11.42, 11.43 | 250+12, 232+11, 232+11 |  |  |  |
| `labels`: 3316 MB in, 25,000,000 rows out | after | 8.07, 7.34, 7.35 | 127+21, 125+19, 120+19 | 4569, 4569, 4569 | 3390, 3390, 3390 | 2856, 2854, 2854 |
|  | before | 10.54, 9.62, 9.90 | 196+26, 178+25, 185+22 | 8029, 8029, 8029 | 3775, 3775, 3775 | 2931, 2931, 2932 |
|  | Polars | 6.84, 6.34, 6.20 | 119+26, 112+23, 100+22 |  |  |  |
| `bid-requests`: 3365 MB in, 8,500,000 rows out | after | 11.69, 10.65, 10.49 | 212+32, 200+27, 199+29 | 4140, 4140, 4140 | 5166, 5166, 5166 | 2415, 2425, 2426 |
|  | before | 29.80, 27.64, 25.15 | 569+47, 538+46, 471+41 | 5623, 5623, 5623 | 21765, 21765, 21765 | 2621, 2583, 2589 |
|  | Polars | 10.23, 8.69, 8.16 | 182+43, 154+36, 143+35 |  |  |  |
| `decoy`: 3512 MB in, 12,156,474 rows out | after | 11.63, 10.96, 10.93 | 173+28, 166+26, 174+28 | 8906, 8906, 8906 | 3456, 3456, 3456 | 2457, 2461, 2465 |
|  | before | 18.48, 17.41, 18.45 | 304+45, 276+42, 284+42 | 10833, 10833, 10833 | 13972, 13972, 13972 | 2647, 2654, 2649 |
|  | Polars | 7.69, 7.77, 7.77 | 69+32, 74+31, 71+30 |  |  |  |
|  | Sail | 11.51, 9.93, 9.78 | 133+14, 127+14, 123+12 |  |  |  |
|  | DuckDB | 19.47, stopped at 11 | 107+37 |  |  |  |
| `sparse`: 3369 MB in, 100,019,889 rows out | after | 7.08, 7.10, 7.38 | 116+13, 116+13, 117+13 | 6003, 6003, 6003 | 377, 378, 377 | 3322, 3315, 3314 |
|  | before | 8.10, 8.03, 8.50 | 137+20, 136+20, 147+21 | 4957, 4957, 4957 | 3602, 3602, 3602 | 3519, 3545, 3523 |
|  | Sail | 4.56, 4.91, 4.84 | 107+4, 113+5, 112+4 |  |  |  |
| `enrichment`: 3759 MB in, 6,006,653 rows out | after | 7.76, 7.65, 7.36 | 111+15, 115+16, 103+15 | 6160, 6160, 6160 | 2252, 2252, 2252 | 1231, 1230, 1230 |
|  | before | 10.26, 9.98, 9.43 | 173+28, 168+27, 163+26 | 7964, 7964, 7964 | 5763, 5763, 5763 | 1305, 1305, 1304 |
|  | Polars | 4.76, 4.35, 4.48 | 61+22, 55+21, 55+19 |  |  |  |
| `conversions`: 3402 MB in, 24,360 rows out | after | 7.17, 5.79, 5.15 | 66+10, 60+9, 61+8 | 4306, 4292, 4292 | 48, 47, 47 | 6, 6, 6 |
|  | before | 10.48, 9.56, 9.00 | 158+22, 152+22, 148+20 | 4921, 4921, 4921 | 3574, 3574, 3574 | 7, 7, 7 |
|  | Sail | 1.56, 1.59, 1.55 | 22+2, 24+2, 23+2 |  |  |  |

On the same tables, `click-spam` shuffled 3,240 MB once and 2,155 MB twice. We did not trace why. `sparse` now reads a fifth more than before.

## Whether anything got slower

The seed was 719305, and no peer ran. This machine was noisier: its cores waited for 134, 26 and 35 CPU seconds.

| workload | engine | seconds | CPU seconds, user+kernel | MB read | MB shuffled | MB of the result |
| --- | --- | --- | --- | --- | --- | --- |
| `uniform` 15: 8622 MB in, 411,203,220 rows out | after | 13.34, 14.14, 13.60 | 253+34, 273+35, 271+35 | 10753, 10739, 10739 | 7910, 7910, 7910 | 8319, 8352, 8344 |
|  | before | 18.67, 13.12, 13.92 | 280+36, 267+31, 284+33 | 9917, 9903, 9903 | 7970, 7970, 7970 | 8303, 8303, 8291 |
| `lopsided` 10: 3403 MB in, 250,000,000 rows out | after | 8.61, 8.46, 9.15 | 144+21, 143+22, 150+23 | 3982, 3982, 3982 | 3325, 3325, 3325 | 3823, 3834, 3835 |
|  | before | 9.09, 9.19, 8.93 | 153+20, 157+20, 148+20 | 3880, 3880, 3880 | 3379, 3379, 3379 | 3876, 3864, 3874 |
| `uuids` 5: 4400 MB in, 80,285,300 rows out | after | 9.40, 10.13, 8.70 | 174+22, 185+23, 160+21 | 5957, 5957, 5957 | 5896, 5896, 5896 | 3695, 3691, 3694 |
|  | before | 11.00, 11.31, 11.36 | 198+26, 203+25, 207+27 | 6914, 6914, 6914 | 5973, 5973, 5973 | 3713, 3708, 3702 |
| `wide` 6: 1914 MB in, 32,823,276 rows out | after | 8.52, 8.01, 8.77 | 141+20, 135+19, 143+21 | 2763, 2763, 2763 | 5044, 5044, 5044 | 2046, 2050, 2045 |
|  | before | 9.45, 8.39, 9.18 | 166+23, 147+20, 164+23 | 3397, 3397, 3397 | 5215, 5215, 5212 | 2101, 2102, 2099 |
| `nested` 4: 834 MB in, 176,651,748 rows out | after | 7.01, 6.62, 6.80 | 95+14, 91+13, 93+14 | 1504, 1504, 1504 | 1118, 1118, 1118 | 732, 732, 733 |
|  | before | 9.82, 8.99, 9.72 | 166+20, 157+19, 163+21 | 1636, 1636, 1636 | 5673, 5673, 5673 | 736, 734, 733 |
| `long-text` 6: 10483 MB in, 6,000,000 rows out | after | 14.31, 13.96, 16.52 | 283+22, 300+23, 313+23 | 10825, 10825, 10825 | 227, 224, 227 | 12118, 12117, 12117 |
|  | before | 13.31, 12.85, 18.27 | 281+20, 273+19, 259+19 | 10982, 10982, 10982 | 106, 106, 106 | 12120, 12120, 12120 |
| `zipf-both` 1: 556 MB in, 404,898,783 rows out | after | 5.65, 6.15, 5.74 | 68+13, 68+13, 66+13 | 1037, 1038, 1038 | 515, 515, 515 | 550, 551, 547 |
|  | before | 5.43, 5.57, 5.61 | 60+12, 63+13, 62+12 | 1280, 1280, 1280 | 521, 521, 521 | 571, 570, 571 |

- **`long-text` takes 7.5% longer** by the medians, with 11% more CPU. The times' ranges overlap, but it used more CPU in every pair.
- **`zipf-both` takes 3% longer,** with 9% more CPU. It was slower in every pair, by 4%, 10% and 2%.

Neither was profiled.

## From Spark SQL

These are runs of `bench` with the engine `evenjoin-sql`. The builds alternated, though other cases ran between the first two runs.

| workload | build | seconds | the statement alone | CPU seconds, user+kernel | MB read | MB shuffled |
| --- | --- | --- | --- | --- | --- | --- |
| `uniform` 15 | after | 23.46, 25.57, 22.09 | 13.50, 15.50, 12.57 | 320+43, 350+50, 300+43 | 10119 | 7910 |
| | before | 27.47, 26.84, 23.14 | 15.82, 15.21, 13.57 | 354+56, 335+52, 303+45 | 9945 | 7944 |
| `enrichment` 5 | after | 18.55, 19.74, 18.10 | 8.45, 9.44, 8.68 | 172+24, 181+30, 181+24 | 6289 | 1627 |

`enrichment` has no time before. With `evenjoin.home` set to the earlier checkout, the harness threw an exception all three times, probably because that checkout lacks the workload. Its message was not kept.

## Single runs

`conversions` 40 has 27.2 GB of input and 196,246 rows of result. An earlier build took [58.5 s](../log-workloads.md#larger) on another machine.

| engine | seconds | CPU seconds, user+kernel | MB read | MB shuffled |
| --- | --- | --- | --- | --- |
| after | 12.03 | 187+29 | 29449 | 502 |
| Sail | 15.29 | 305+12 | 26552 | |
| DuckDB | 5.77 | 94+26 | 26259 | |

[The CSV join](cost-since-4dc6c761.md#csv) of 1,505 and 530 MB took 21.23 s and 533+14 CPU seconds, where that record has 147.58 s. DuckDB 2.0.1 took 3.22 s and 56+7.
Both results had 31,526,151 rows, but **their values were not checked.** The fingerprints differed, as they had to: DuckDB's query merged the two key columns with `USING`,
and the values were hashed as text, though DuckDB inferred doubles where evenjoin inferred decimals.

## The earlier figures

These are of `fdc64edd`, before the work on speed. [Their entry](../log-workloads.md) has every run. "Read" and "shuffled" are evenjoin's bytes over the input's.

At scale 5, each input is 3.2 to 3.8 GB. Each time is the median and range of three runs.

| workload | result rows | the fastest peer | evenjoin | evenjoin's speed | read | shuffled | CPU seconds: user, kernel |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `click-spam` | 193 million | Polars, 34.9 (32.7-38.6) | 11.9 (11.5-13.7) | 2.93x | 1.78 | 0.99 | 215, 24 |
| `households` | 155 million | Polars, 25.2 (24.8-30.7) | 13.1 (13.0-13.3) | 1.93x | 1.48 | 1.51 | 258, 30 |
| `shoppers` | 96 million | Sail, 14.2 (13.5-14.3) | 15.8 (13.6-16.5) | 0.90x | 1.65 | 1.70 | 327, 38 |
| `look-back` | 37 million | Sail, 11.2 (11.1-13.5) | 16.2 (14.6-17.2) | 0.69x | 1.62 | 1.97 | 315, 39 |
| `labels` | 25 million | Polars, 7.0 (6.5-7.9) | 10.9 (10.3-11.0) | 0.64x | 2.41 | 1.14 | 206, 29 |
| `sparse` | 100 million | Sail, 4.8 (4.8-6.0) | 8.6 (8.6-10.0) | 0.56x | 1.47 | 1.08 | 150, 22 |
| `enrichment` | 6 million | Polars, 4.8 (4.4-5.2) | 11.0 (9.9-13.5) | 0.44x | 2.11 | 1.53 | 186, 32 |
| `bid-requests` | 8.5 million | Polars, 10.2 (8.7-11.0) | 30.2 (26.5-30.4) | 0.34x | 1.66 | 6.49 | 595, 49 |
| `conversions` | 25,000 | Sail, 1.9 (1.5-2.1) | 9.6 (9.6-11.7) | 0.20x | 1.45 | 1.05 | 153, 23 |

The geometric mean is **0.69x**, so evenjoin is slower than the fastest peer. Larger inputs do not close the gap. These are single runs, with a geometric mean of 0.49x:

| workload and scale | input, GB | the fastest peer | evenjoin | evenjoin's speed | shuffled | CPU seconds: user, kernel |
| --- | --- | --- | --- | --- | --- | --- |
| `shoppers` 11 | 7.1 | DuckDB, 26.2 | 24.7 | 1.06x | 1.71 | 554, 53 |
| `labels` 22 | 14.5 | Polars, 23.5 | 27.5 | 0.86x | 1.15 | 604, 56 |
| `look-back` 13 | 9.2 | Sail, 28.7 | 37.9 | 0.76x | 2.01 | 709, 56 |
| `enrichment` 30 | 22.4 | DuckDB, 18.6 | 41.1 | 0.45x | 1.55 | 724, 72 |
| `conversions` 40 | 27.2 | DuckDB, 5.2 | 58.5 | 0.09x | 1.06 | 752, 75 |
