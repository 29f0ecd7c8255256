# What the commits since 4dc6c761 cost

These runs compare 4dc6c761 ("before") with 0657f486 ("after"), which adds fixes, a refactoring, a new placement rule, and INT96 as the default from SQL.
The builds ran in turn, three times each, on a virtual machine of 32 AMD EPYC cores and 128 GiB that ran nothing else. They read the same tables, with the new seed 830518.

**Only the first pair is a fair comparison.** After it the machine's cores often waited for their host, and one build's times varied by up to a factor of two.
The later build's second run reached the limit of 560 s for all its commands together, and its figures were lost, since they were printed at the end.
The waits and its extra CSV joins would explain that, but a hang is not ruled out. There was no time to repeat the benchmark.

| | before 1 | after 1 | before 2 | after 2 | before 3 | after 3 |
| --- | --- | --- | --- | --- | --- | --- |
| seconds of the whole run, with checks and the later build's extra cases | 206 | 443 | 290 | stopped at 560 | 290 | 369 |
| seconds that the cores waited for the host | 3 | 17 | 1,101 | 1,361 | 696 | 249 |

## The joins

The later build's harness drove both builds, with `bench WORKLOAD:SCALE --engines ENGINE --seed 830518 --tables DIR --repeats 1`. The engines were `evenjoin` and `evenjoin-sql`.
*Zoned* workloads have `::TIMESTAMPTZ` added to the macro `at_time`. To save disk, they replaced the plain `uniform` and `time-sorted`.
First each build ran zoned `time-sorted` once with each engine, which does not count. In that run's files from SQL, the times were INT64 before and INT96 after.

Every figure below is of a right answer, by count and fingerprint. The heaviest key of `nightly` was only counted. In the tables' order, the results have
11,143,190,951, 411,211,945, 240,947,560 and 32,827,480 rows. Every result had evenjoin's manifest, and the builds shuffled the same bytes to within 0.1%.

Seconds of the whole command, with its CPU seconds in brackets:

| | before 1 | after 1 | before 2 | before 3 | after 3 |
| --- | --- | --- | --- | --- | --- |
| `join`, `nightly` 15 | 15.70 (371) | 14.21 (334) | 28.25 (397) | 23.23 (410) | 21.83 (379) |
| `join`, zoned `uniform` 15 | 12.39 (285) | 12.42 (282) | 23.02 (333) | 19.66 (338) | 20.65 (351) |
| `join`, zoned `time-sorted` 4.5 | 8.52 (129) | 8.77 (131) | 9.69 (150) | 13.22 (180) | 13.40 (179) |
| `join`, `wide` 6 | 9.08 (178) | 9.07 (180) | 10.86 (209) | 18.43 (219) | 11.61 (217) |
| SQL, `nightly` 15 | 26.35 (418) | 24.80 (394) | 29.38 (470) | 46.43 (519) | 27.81 (430) |
| SQL, zoned `uniform` 15 | 23.96 (359) | 25.53 (395) | 32.65 (415) | 32.83 (453) | 30.71 (446) |
| likewise, set to `TIMESTAMP_MICROS` | | 26.37 (385) | | | 28.81 (424) |
| SQL, zoned `time-sorted` 4.5 | 20.12 (201) | 20.70 (203) | 23.62 (214) | 22.51 (218) | 28.37 (249) |
| likewise, set to `TIMESTAMP_MICROS` | | 19.72 (188) | | | 20.95 (198) |
| SQL, `wide` 6 | 22.19 (261) | 22.05 (264) | 24.41 (288) | 23.52 (288) | 31.17 (338) |

Seconds of the SQL statement alone:

| | before 1 | after 1 | before 2 | before 3 | after 3 |
| --- | --- | --- | --- | --- | --- |
| `nightly` | 15.65 | 14.94 | 18.09 | 29.94 | 16.11 |
| zoned `uniform` | 13.95 | 14.86 | 19.45 | 19.08 | 19.34 |
| likewise, set to `TIMESTAMP_MICROS` | | 14.84 | | | 16.53 |
| zoned `time-sorted` | 9.70 | 10.28 | 11.02 | 10.29 | 13.83 |
| likewise, set to `TIMESTAMP_MICROS` | | 9.86 | | | 10.05 |
| `wide` | 10.75 | 10.76 | 11.98 | 12.25 | 15.75 |

MB of the result:

| | before 1 | after 1 | before 2 | before 3 | after 3 |
| --- | --- | --- | --- | --- | --- |
| `join`, `nightly` | 8,395 | 8,387 | 8,385 | 8,398 | 8,394 |
| `join`, zoned `uniform` | 8,297 | 8,300 | 8,297 | 8,302 | 8,303 |
| `join`, zoned `time-sorted` | 1,896 | 1,904 | 1,891 | 1,890 | 1,893 |
| `join`, `wide` | 2,102 | 2,102 | 2,105 | 2,100 | 2,106 |
| SQL, `nightly` | 8,391 | 8,398 | 8,399 | 8,399 | 8,390 |
| SQL, zoned `uniform` | 8,303 | 7,983 | 8,296 | 8,277 | 7,981 |
| likewise, set to `TIMESTAMP_MICROS` | | 8,284 | | | 8,304 |
| SQL, zoned `time-sorted` | 1,897 | 1,796 | 1,900 | 1,888 | 1,799 |
| likewise, set to `TIMESTAMP_MICROS` | | 1,896 | | | 1,903 |
| SQL, `wide` | 2,102 | 2,101 | 2,108 | 2,105 | 2,101 |

In the first pair, the six commands without INT96 took 0.91 to 1.03 times as long as before. The two statements with INT96 took 1.07 and 1.06 times as long, and wrote 4% and 5% less.
One pair shows no large cost, and can neither show nor rule out one of a tenth.

## CSV

Both tables of `generate uniform`, at scales 0.115 and 1.15, were copied to one CSV file each by DuckDB. The later build ran `join left.csv right.csv --on device_id --how full`,
and DuckDB 2.0.1 wrote the same join as Parquet with zstd. Both inferred the types, and their results had the same count and fingerprint. CPU seconds are in brackets.

| left and right | rows of the result | run | evenjoin, seconds | DuckDB, seconds |
| --- | --- | --- | --- | --- |
| 148 and 52 MB | 3,153,683 | after 1 | 19.00 (77) | 1.03 (7) |
| | | after 3 | 21.05 (87) | 1.29 (8) |
| 1,504 and 530 MB | 31,524,754 | after 1 | 147.58 (484) | 3.81 (73) |

The third run left out the large files for lack of time. On them evenjoin took 39 times as long as DuckDB, read 14 MB a second, and kept 3.3 of the 32 cores busy.

Not timed: any commit after 0657f486, a batch, and several executors, which is where the placement rule matters.
