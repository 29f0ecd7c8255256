# A finished batch blocked the next night's append

**Found by** an independent test of the operator's tools.

**How it showed.** A driver died after it had marked a line as done. The rerun succeeded, the next night asked, and `replace` deleted the committed rows.

**Cause.** A line that was done never deleted the record of its commit.

**Fix.** It does so when it is skipped.

**Test.** `InterruptedLineTest.aLineThatDiedAfterItsMarkDoesNotBlockTheNextNight`.

**Cost.** Listings of the target for each skipped `INSERT`.
