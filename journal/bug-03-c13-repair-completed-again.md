# The offered `complete` doubled a repair

**Found by** an independent test of retries.

**How it showed.** An interrupted append was repaired by hand. The next load asked, and `complete` added the repaired rows again.

**Cause.** The comparison saw the repair, but the choices ignored it.

**Fix.** Once later writes repeat its remaining rows, only `keep` is offered or accepted. Closing the record at the repair was rejected, since the original statement, run again, would then double every row.

**Test.** `InterruptedAppendTest.noChoiceDoublesTheRowsOfARepair`.

**Cost.** The next load still asks once.
