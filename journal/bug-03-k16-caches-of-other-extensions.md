# K16: beside another extension, a truncated cached block went unnoticed

**How it showed.** A join lacked the block's rows if the other extension had replaced the cache's scan.

**Cause.** The check is an operator over Spark's own scan.

**Fix.** Beside such an extension, a join checks the filled caches of its logical plan with the job of `BlocksUnderShuffles`, when it starts and before it releases rows.
Any other query makes that check when it is planned, also for the caches under one that it will fill. A block that is cut later still escapes it, since no operator of ours is among the other engine's.

**Test.** `OtherExtensionsTest.aTruncatedBlockOfACacheIsFound`, with a stand-in for the extension. Gluten and Comet themselves were not run.

**Cost.** A small job at each of those checks.

**Found by** reading, when those extensions were first tried.
