# A retry wrote again after its table was moved

**Found by** an independent reading of the record of a run.

**How it showed.** An append into a renamed table was doubled. A job that moved its result over its input was applied twice.

**Cause.** The record lies beside the folder, and stayed behind. A missing folder counted as deleted.

**Fix.** Each finished entry has a copy in the folder (`RunReceipts`). A write whose folder is gone fails if it finds its own files among its inputs. The copy comes just after the rename that commits a whole folder, so a crash in between, followed by a move, still loses it.

**Test.** `RetriedJobTest.aRenamedTableKeepsItsRuns` and `aJobThatMovesItsResultOverItsInputAppliesItOnce`.

**Cost.** One hidden file in the target for each write under an id.
