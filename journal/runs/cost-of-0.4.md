# What the first fixes of 0.4 cost

`benchmarks/interfaces.py` ran three times on each build, in turn, with the seed 90917, on an otherwise idle machine of 32 cores and 128 GB. "Before" is d16256df.
"After" had the fixes up to "Give every write of a join the one commit", and not the corrections that followed it. Each cell has the seconds of the three runs.

`small` and `large` are `nightly` at the scales 0.002 and 2, with 1.1 million and 1.26 billion result rows. `copied` is `long-text`, whose chunks are copied.
Each result of `join` was verified, and the row counts of SQL were the same in all runs. The batches' results were not checked. SQL's figures are medians of 15 small writes or of three large ones.

| job | before | after |
| --- | --- | --- |
| `join`, small | 4.24, 2.85, 3.22 | 3.55, 2.76, 2.80 |
| `join`, large | 6.95, 5.60, 6.28 | 5.38, 5.48, 6.01 |
| `join`, copied | 4.25, 4.21, 4.53 | 4.39, 4.15, 4.47 |
| `batch`, small | 3.34, 2.99, 3.38 | 2.91, 3.08, 3.12 |
| `batch`, large | 6.80, 6.12, 7.04 | 6.05, 5.71, 6.11 |
| `batch`, copied | 4.16, 4.44, 4.81 | 4.51, 4.44, 4.66 |
| `verify`, small | 2.55, 2.44, 2.77 | 2.43, 2.52, 2.61 |
| `verify`, large | 9.09, 8.66, 10.36 | 13.25, 12.98, 13.68 |
| `verify`, copied | 4.96, 4.78, 5.32 | 5.33, 5.14, 5.59 |
| SQL, small, to Parquet | 2.16, 1.97, 1.87 | 2.09, 1.77, 2.52 |
| SQL, small, to CSV | 2.98, 3.05, 3.03 | 2.97, 3.30, 3.16 |
| SQL, small, `saveAsTable` | 1.74, 1.89, 1.91 | 1.97, 2.24, 1.90 |
| SQL, small, an append under a run id | 0.55, 0.58, 0.66 | 0.61, 0.74, 0.55 |
| SQL, large | 2.98, 2.54, 2.64 | 2.76, 3.61, 2.89 |
| SQL, copied | 1.59, 1.51, 1.57 | 1.77, 2.18, 1.91 |

Two costs are clear, since the ranges do not overlap. `verify` of the large result takes 46% longer, and a warm write of copied chunks 21%. The likely causes are MD5 and the computed statistics; neither was timed alone.
The host was busy during the second run of "after". Inputs of CSV and ORC, packed results, clusters and object stores were not timed.
