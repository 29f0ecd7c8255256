# The retry of an overwrite deleted a later load

**Found by** an independent test of retries.

**How it showed.** One run overwrote a folder and another appended. The retry of the first left 1,000 rows for 2,000.

**Cause.** A result counted as committed only while the folder had exactly its files.

**Fix.** The entry in [the record of a run](run-record.md) says that it has committed, for `join --run-id` too.

**Test.** `RetriedJobTest.anOverwriteLeavesALaterLoad` and `JoinCommandTest.aRunIdDoesNotReplaceALaterResult`.

**Cost.** If the later write has replaced its files, the retry asks.
