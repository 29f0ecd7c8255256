# An append that differed only in a long seed was skipped

**Found by** an independent test of the clients.

**How it showed.** Two appends of one session left 10 rows for 20.

**Cause.** Spark draws such seeds itself, so they are no part of an identity.

**Fix.** A session never skips its own repeat of a statement with random values. Between sessions, a long seed still counts as drawn, since PySpark passes a drawn one in the same way.

**Test.** `RetriedJobTest.anAppendWithAnotherLongSeedIsNotSkippedByItsSession`.

**Cost.** The retry of such an append within its session asks.
