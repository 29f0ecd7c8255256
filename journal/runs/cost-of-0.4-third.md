# What the third fixes of 0.4 cost

The method, machine and jobs are those of [the second run](cost-of-0.4-second.md), with the new seed 90317. "Before" is d16256df and "after" is 9c30dcd6, so the figures cover all fixes up to there.

| job | before | after | ratio |
| --- | --- | --- | --- |
| `join`, small | 3.90, 2.76, 2.87 | 4.30, 2.75, 2.88 | 1.00 |
| `join`, large | 7.75, 5.91, 5.47 | 6.26, 5.32, 5.68 | 0.96 |
| `join`, copied | 4.59, 4.54, 4.23 | 4.92, 4.97, 4.33 | 1.08 |
| `batch`, small | 3.29, 3.35, 2.96 | 3.19, 2.88, 3.24 | 0.97 |
| `batch`, large | 7.70, 6.57, 6.11 | 6.83, 6.98, 6.58 | 1.04 |
| `batch`, copied | 4.65, 4.63, 4.42 | 5.26, 5.08, 4.39 | 1.10 |
| `verify`, small | 2.78, 2.66, 2.21 | 2.91, 2.41, 2.89 | 1.09 |
| `verify`, large | 11.27, 10.28, 9.16 | 17.66, 13.50, 13.72 | 1.33 |
| `verify`, copied | 5.28, 5.18, 5.10 | 6.29, 6.48, 5.47 | 1.21 |
| SQL, small, to Parquet | 2.08, 2.17, 2.01 | 2.32, 1.79, 1.91 | 0.92 |
| SQL, small, to CSV | 3.00, 2.90, 2.88 | 3.29, 3.00, 3.28 | 1.13 |
| SQL, small, `saveAsTable` | 2.42, 1.68, 1.76 | 1.70, 1.72, 1.80 | 0.98 |
| SQL, small, an append under a run id | 0.78, 0.56, 0.62 | 0.62, 0.64, 0.71 | 1.03 |
| SQL, large | 3.47, 2.49, 2.51 | 2.79, 2.69, 2.90 | 1.11 |
| SQL, copied | 2.03, 1.46, 1.52 | 1.73, 1.64, 1.70 | 1.12 |

Three costs show, since their ranges do not overlap or only touch: `verify` of the large and of the copied result, and SQL's small write to CSV. The ranges of the twelve other jobs overlap.

Two more were timed on a busy machine, and not in turn. A batch over 222 MB of CSV took 11.1 s in place of 6.7 s, because its files are now checked. `cluster put` and `get` took 15 to 40% longer.
