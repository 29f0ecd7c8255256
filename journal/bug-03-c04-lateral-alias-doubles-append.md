# On Spark 3.5, an unchanged retry doubled an append with lateral aliases

**Found by** an independent test of retries.

**How it showed.** `SELECT k + 1 AS a, a + b AS total` gave 2,000 or 3,000 rows for 1,000 after two retries.

**Cause.** Spark 3.5 takes the order of an inner projection from a hash set, and the digest followed it.

**Fix.** `UsedColumns` describes a column where it is used, and leaves projections out. Any other such difference now costs an error; see [the record of a run](run-record.md).

**Test.** `RetriedJobTest.anAppendThatUsesItsOwnAliasesIsSkipped`, on Spark 3.5.

**Cost.** None.
