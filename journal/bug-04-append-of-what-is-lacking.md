# The rerun of an append of what its table lacks did not finish it

**Found by** an independent test of the operator's tools.

**How it showed.** It succeeded, and readers still got `INCOMPLETE_INPUT`. After an upgrade, a batch was told to run first the very line that it was running.

**Cause.** The rows that had arrived changed its input, so it passed for a repair by hand, which keeps the record. A batch was refused before its rows were compared.

**Fix.** The same statement completes the interrupted run if it gives exactly the rows that are still staged, and asks if it gives fewer.

**Test.** `InterruptedAppendTest.anAppendOfWhatItsFolderLacksIsCompletedByItsRerun` and `InterruptedLineTest.anOlderRevisionsAppendOfWhatItsTableLacksIsCompleted`.

**Cost.** None.
