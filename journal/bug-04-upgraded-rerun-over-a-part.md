# After an upgrade, a batch succeeded over a part of its append

**Found by** an independent test of upgrades.

**How it showed.** A batch of 0.3 died in an append's commit. By the rerun on 0.4, the statement gave no rows. The line was reported as committed, with a fifth of its rows in the table.

**Cause.** The rows of an older revision are compared, and a run with only rows that have not arrived was taken for a repair by hand.

**Fix.** A line of a batch, or a statement under a run id, is known to be the rerun. It now fails with `AMBIGUOUS_RERUN`, which offers `complete`.

**Test.** `StoredCheckpointsTest.itsRerunDoesNotSucceedOverAPartIfItsInputNowGivesNoRows`.
