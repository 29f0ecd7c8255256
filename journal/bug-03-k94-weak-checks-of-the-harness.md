# K91 to K98: checks that were weaker than they seemed

**Found by** a reading of the tests' history, and by the fix of [V1](bug-03-v01-hash-of-text.md).

| check | what was weak | now |
| --- | --- | --- |
| The harness's digests of rows | They used DuckDB's `hash`, which confuses similar texts. | `RowDigest` hashes as `verify` does (`ReferenceTest.tellsApartWhatDuckDbsHashConfuses`). The harness runs from outside, so it has its own copy of the rule. |
| The harness's load (K94) | A batch was judged by its own figure. A scan whose filter kept no row counted for nothing. | Both come from the event log (`EventLogTest`). |
| Tests that had moved to the rule that waits (K91) | The default had only the bound by time. | `DefaultStagePlacementTest` and four cases of `SharedClusterTest` use the default. Those that need a majority which is absent or held are expected to fail. |
| Simulations of one stage (K92) | They left the routing out. | `ChangingClusterTest` has both stages, and `SharedClusterTest` bounds each worker under a filter. |
| The survivor with the top speed (K93) | | The general case stays, and is still expected to fail. |
| Streamed joins (K95) | They had half the seeds, and one guard had no test. | There are 600 seeds again, and `RowAccountingTest`. |
| Tests without claims (K98) | | `ClaimedBoundedJoinTest`. The test of a lost executor's task already has its twin in `ClaimsTest`. |

A second reading found four of those still weak.

- K95: `UnroutedRowsTest` replaces `RowAccountingTest`. It runs a whole simulated join whose scan misses a row, and meets both the task's guard and the driver's.
- K98: `ClaimedBoundedJoinTest` has two cores, as the original has.
- K92: the filter's test bounds bytes too.
- K94: the harness averages the event log's rows over all workers if only a minority was struck or held. With three workers, its check could not fail after a fault before.

**What is left.** The harness still leaves absent workers out of the average of compressed bytes, and does not judge the load under dynamic allocation. `GOES_ON` still covers only kills and notices.
