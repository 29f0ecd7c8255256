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

## A later build

The same comparison ran again with the new seed 50110. "Before" is still d16256df, and "after" is 64dcaa5f. Each cell has the seconds of all three runs in their order.

| job | before | after | ratio |
| --- | --- | --- | --- |
| `join`, small | 3.61, 2.72, 2.83 | 3.42, 2.71, 2.80 | 0.99 |
| `join`, large | 6.66, 5.24, 5.60 | 5.20, 5.67, 5.63 | 1.01 |
| `join`, copied | 3.60, 4.07, 4.07 | 4.08, 4.13, 3.97 | 1.00 |
| `batch`, small | 2.85, 2.95, 3.03 | 2.87, 3.05, 2.89 | 0.98 |
| `batch`, large | 6.01, 5.70, 5.94 | 5.74, 6.10, 5.64 | 0.97 |
| `batch`, copied | 3.87, 4.19, 4.28 | 4.19, 4.39, 4.37 | 1.04 |
| `verify`, small | 2.25, 2.38, 2.44 | 2.34, 2.52, 2.55 | 1.06 |
| `verify`, large | 8.61, 8.25, 8.92 | 12.33, 13.49, 12.67 | 1.47 |
| `verify`, copied | 4.47, 4.60, 4.88 | 5.18, 5.59, 5.17 | 1.13 |
| SQL, small, to Parquet | 2.022, 1.764, 1.976 | 1.993, 1.922, 2.153 | 1.01 |
| SQL, small, to CSV | 2.861, 3.083, 3.030 | 2.860, 3.107, 2.803 | 0.94 |
| SQL, small, `saveAsTable` | 1.738, 1.847, 1.874 | 1.801, 1.786, 2.000 | 0.98 |
| SQL, small, an append under a run id | 0.565, 0.562, 0.566 | 0.668, 0.644, 0.644 | 1.14 |
| SQL, large | 2.857, 2.645, 2.573 | 2.536, 2.864, 2.619 | 0.99 |
| SQL, copied | 1.900, 1.531, 1.497 | 2.249, 1.653, 1.856 | 1.21 |

Three costs show, since their ranges do not overlap. `verify` takes 47% longer for the large result and 13% longer for the copied one. An append under a run id takes 14% longer, or 0.08 seconds; above, it took 5% longer and its ranges overlapped.
The ranges of the twelve other jobs overlap, so the costs of `join` and `batch` above and the gain of `saveAsTable` did not show again. SQL's write of copied chunks takes 21% longer, but its ranges are wide.
64dcaa5f was not timed against ef0cc8f7, so these runs do not show that the fixes between them changed any cost.

The machine's cores waited for the host's for 8, 4 and 10 seconds in the runs of "before", and for 4, 20 and 11 seconds in those of "after".

Every result of `join` passed `verify`. In all six runs, `join`, `verify` and SQL gave the same row counts: 1,070,978 for `small`, 1,279,620,953 for `large` and 1,000,000 for `copied`.
The 15 appends left 16,064,670 rows, which is 15 times the small result. SQL's results were only counted, and the batches' results were not checked.

## The check for table formats' logs

It runs in a batch's statements and in `evenjoin sql`, which that script does not use. So d16256df and 0c7a43a0 were timed alternately, three times each, on 32 cores.
The statement joins the input to the distinct keys of `generate nightly --scale 0.02`, and writes the count. `sql` counts the input. The times are whole commands, in seconds.

| input | command | before | after | ratio of the medians |
| --- | --- | --- | --- | --- |
| 400,000 clicks | `batch` | 6.57, 5.04, 4.73 | 5.14, 5.19, 6.23 | 1.03 |
| | `sql` | 3.58, 2.90, 3.06 | 3.26, 3.32, 3.59 | 1.08 |
| 2,000 partitions of one row | `batch` | 12.92, 9.76, 10.47 | 10.53, 11.28, 10.29 | 1.01 |
| | `sql` | 9.60, 8.60, 8.39 | 8.48, 8.85, 8.58 | 1.00 |

All ranges overlap. The counts of the clicks and their join agreed in all runs. The partitions' one key was taken anew in each run by `LIMIT 1`, and their join's count was not checked: it was 0 in two runs of "before", and 2,000 otherwise.
An object store, where each folder's look-ups cost more, was not timed.
