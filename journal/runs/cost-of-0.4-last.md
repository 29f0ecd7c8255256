# What the last fixes of 0.4 cost

The method, machine and jobs are those of [the second run](cost-of-0.4-second.md), with the new seed 41173. "Before" is d16256df and "after" is ef0cc8f7, so the figures cover all fixes up to there.

| job | before | after | ratio |
| --- | --- | --- | --- |
| `join`, small | 3.98, 2.80, 3.27 | 3.98, 3.11, 2.86 | 0.95 |
| `join`, large | 7.23, 6.02, 5.88 | 5.82, 6.16, 5.94 | 0.99 |
| `join`, copied | 3.91, 4.15, 4.14 | 4.55, 4.78, 4.29 | 1.10 |
| `batch`, small | 3.29, 3.11, 3.33 | 3.30, 3.41, 3.20 | 1.00 |
| `batch`, large | 6.27, 6.31, 6.17 | 6.69, 6.86, 6.32 | 1.07 |
| `batch`, copied | 3.86, 4.42, 4.21 | 4.59, 5.07, 4.57 | 1.09 |
| `verify`, small | 2.82, 2.55, 2.90 | 2.97, 3.06, 2.75 | 1.05 |
| `verify`, large | 8.75, 8.88, 9.19 | 15.25, 14.37, 14.96 | 1.68 |
| `verify`, copied | 4.57, 4.80, 4.74 | 5.84, 6.55, 5.74 | 1.23 |
| SQL, small, to Parquet | 2.030, 1.879, 1.943 | 2.001, 2.005, 1.871 | 1.03 |
| SQL, small, to CSV | 3.201, 3.086, 2.874 | 3.139, 3.108, 3.329 | 1.02 |
| SQL, small, `saveAsTable` | 1.817, 2.059, 1.850 | 1.771, 1.730, 1.683 | 0.94 |
| SQL, small, an append under a run id | 0.602, 0.699, 0.609 | 0.640, 0.637, 0.608 | 1.05 |
| SQL, large | 2.919, 3.050, 2.491 | 2.799, 2.814, 2.524 | 0.96 |
| SQL, copied | 1.885, 1.669, 1.543 | 1.840, 1.927, 1.633 | 1.10 |

Five costs show, since their ranges do not overlap. `verify` takes 68% longer for the large result and 23% longer for the copied one. `join` and `batch` of the copied result take 10% and 9% longer.
`batch` of the large result takes 7% longer, but its ranges are only 0.01 seconds apart. `saveAsTable` takes 6% less time, and its ranges do not overlap either. The ranges of the nine other jobs overlap.

Only the two costs of `verify` also showed in [the third run](cost-of-0.4-third.md). The cost of SQL's small write to CSV, which showed there, does not show here.
`verify` of the large result took 46%, 61% and 33% longer in the three earlier comparisons. The last fixes were not timed against the build before them, so these runs do not show whether they added to any cost.

The machine's cores waited for the host's for 16, 23 and 6 seconds in the runs of "before", and for 65, 32 and 20 seconds in those of "after". That may account for some of the small differences.

Every result of `join` passed `verify`. In all six runs, `join`, `verify` and SQL gave the same row counts: 1,057,548 for `small`, 1,268,374,430 for `large` and 1,000,000 for `copied`.
The 15 appends left 15,863,220 rows, which is 15 times the small result. SQL's results were only counted, and the batches' results were not checked.

No fix was timed alone. Inputs of CSV and ORC, packed results, Iceberg and Delta tables, retries, clusters and object stores were not timed.
