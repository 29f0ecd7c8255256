# A rerun completed an older version's wrong rows

**Found by** an independent test of the operator's tools.

**How it showed.** After an upgrade, a batch moved in the staged files of a version that had lost NaNs.

**Cause.** An equal digest was taken for equal rows, whichever revision had written them.

**Fix.** An older revision's plan proves nothing. An append compares the rows, and an overwrite asks.

**Test.** `InterruptedLineTest.otherRowsOfAnOlderRevisionAreNotCompleted`.

**Cost.** Such a rerun computes its rows again.
