# A rerun doubled rows after a crash and a compaction

**Found by** an independent record of writers and readers under faults.

**How it showed.** An append died at its end, the table was compacted, and the rerun gave 80,004 rows for 40,004. A compaction also committed the half of an append that had arrived (K27).

**Cause.** A missing file was taken for missing rows: the record was dropped, or the append was replaced unasked. Any statement that wrote the table could read the half.

**Fix.** A record ends with its files only if a `DROP`, a `TRUNCATE` or its own rerun has marked it first. Otherwise the rerun asks. On an object store, where a missing file may never have arrived, it asks if all files of that partition are younger than the record. An overwrite that reads the half fails unless it is the rerun.

**Test.** `InterruptedAppendTest.aRerunAsksIfTheFilesThatHadArrivedWereCompacted` and `aCompactionDoesNotCommitThePartThatHasArrived`, `RetriedJobTest.soDoesOneThatWasInterrupted` and `CommitterCommitTest.aRerunAfterACompactionAsks`.

**Cost.** A user who has deleted the arrived files by hand must now choose `replace`. An append without a run id may still read the half, since that is how a repair works.
