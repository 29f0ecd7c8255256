# The fuzzers' last runs before 0.4

All ran on Spark 4.3, on four shared cores. The last two rows had [the first fix of `ComputeOnce`](../bug-04-computed-once-reorders-rows.md).

| test | first seeds | cases | queries | outcome |
| --- | --- | --- | --- | --- |
| `SqlFuzzTest` | 204500000, 204503000, 204506000 | 30 each | 1,170 | No difference. The first run exceeded its allowance of one query in 400 in which Spark stops before an error, since it had one in 390. |
| the same over results | 204502000, 204505000 | 16 each | 408 | No difference. |
| `RulesFuzzTest` | 204501000, 204504000, 204507000 | 40 each | 1,200, and 120 streams | One difference, with the seed 204507014. |
| `SqlFuzzTest` | 213801000 | 32 | 416 | No difference. |
| `RulesFuzzTest` | 213800000 | 40 | 400, and 40 streams | No difference. |

In that one case, Spark finished and evenjoin failed with a division by zero, in a group that a join drops. The seed passed when it was replayed, on a later build.
Stock Spark alone failed on that query in 18 of 30 runs over a similar table, so we take it for [a race between stages](../errors-in-conditions.md#where-spark-may-still-finish-and-we-fail), which is a known issue.

`RulesFuzzTest` now also uses a window over a `first` twice. At first that was one more choice among its operators, and passed. But a further choice changes the queries of CI's seeds, and might draw one with that race. So it is now an extra query at the end of each case.
