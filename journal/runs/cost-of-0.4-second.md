# What the second fixes of 0.4 cost

`benchmarks/interfaces.py` ran three times on each build, in turn and without a warm-up run, with the new seed 20270109 and PySpark 4.3.0. The machine had 32 cores (AMD EPYC) and 128 GB and ran nothing else, but its host was shared.
"Before" is d16256df and "after" is 7e4c3166. "Before" is the same commit as in `cost-of-0.4.md`, so the figures cover the first and the second fixes together.

`small` and `large` are `nightly` at the scales 0.002 and 2. `copied` is `long-text`, whose chunks are copied.
Each cell has the seconds of the three runs in their order, and the ratio is the median after over the median before. SQL's figures are medians of 15 small writes, or of three large or copied ones.

| job | before | after | ratio |
| --- | --- | --- | --- |
| `join`, small | 3.81, 4.28, 2.57 | 6.09, 2.75, 2.81 | 0.74 |
| `join`, large | 7.04, 6.20, 4.98 | 9.06, 5.40, 5.70 | 0.92 |
| `join`, copied | 5.51, 4.51, 3.59 | 5.71, 3.74, 4.07 | 0.90 |
| `batch`, small | 3.15, 3.33, 2.84 | 4.59, 2.79, 3.24 | 1.03 |
| `batch`, large | 6.37, 5.79, 5.33 | 10.32, 5.35, 5.79 | 1.00 |
| `batch`, copied | 8.11, 4.96, 3.83 | 6.49, 3.85, 4.43 | 0.89 |
| `verify`, small | 2.52, 2.35, 2.32 | 3.46, 2.41, 2.78 | 1.18 |
| `verify`, large | 8.20, 9.49, 8.07 | 42.49, 12.31, 13.24 | 1.61 |
| `verify`, copied | 6.99, 5.60, 4.22 | 7.54, 5.15, 5.38 | 0.96 |
| SQL, small, to Parquet | 2.773, 2.261, 1.694 | 2.718, 1.787, 1.895 | 0.84 |
| SQL, small, to CSV | 3.977, 3.356, 2.909 | 3.590, 3.094, 2.930 | 0.92 |
| SQL, small, `saveAsTable` | 2.581, 1.955, 1.705 | 2.647, 1.728, 1.765 | 0.90 |
| SQL, small, an append under a run id | 0.826, 0.613, 0.597 | 0.884, 0.562, 0.583 | 0.95 |
| SQL, large | 5.222, 2.317, 2.753 | 3.410, 2.415, 2.633 | 0.96 |
| SQL, copied | 2.753, 1.473, 1.673 | 2.512, 1.615, 2.660 | 1.50 |

Every result of `join` passed `verify`. In all six runs, `join`, `verify` and SQL gave the same row counts: 1,063,465 for `small`, 1,280,884,682 for `large` and 1,000,000 for `copied`.
The 15 appends left 15,951,975 rows, which is 15 times the small result. SQL's results were only counted, and the batches' results were not checked.

One cost is clear, since the ranges do not overlap: `verify` of the large result takes 61% longer. After the first fixes it took 46% longer, with 12.98 to 13.68 seconds.
The present median of 13.24 seconds lies within that range, so these runs do not show that the second fixes added to this cost.

Two costs are possible, but their ranges overlap. `verify` of the small result takes 18% longer, and its median lies above all three runs of "before".
SQL's write of copied chunks takes 50% longer, where it took 21% longer after the first fixes. Its ranges are wide on both builds, so these runs do not settle the size of that cost.
In every other job, the median of "after" lies within the range of "before", so no ratio below 1 shows a gain.

The host was busy during the first run of each build, which includes the `verify` of 42.49 seconds. The machine's cores waited for the host's for 380, 45 and 15 seconds in the runs of "before", and for 853, 1 and 19 seconds in those of "after".
No fix was timed alone. Inputs of CSV and ORC, packed results, clusters and object stores were not timed.
