# A retry doubled an append after another application had compacted the folder

**Found by** an earlier check of run ids.

**How it showed.** The retry gave 2,000 rows for 1,000.

**Cause.** The receipt lay inside the folder.

**Fix.** The retry finds [the record of a run](run-record.md) beside it, sees that its files are gone, and asks.

**Test.** `RetriedJobTest.anAppendAsksAfterAnotherJobHasCompactedItsTable` and `RandomRuns`.

**Cost.** A hidden folder beside each target. If the user may not write there, the record lies inside, and the bug remains.
