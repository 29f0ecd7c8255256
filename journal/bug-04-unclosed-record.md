# A power cut in the write of a record blocked every retry

**How it showed.** All nodes were killed while a commit wrote a run's record or `moves.json` to HDFS. For the minutes that were watched, every retry and `cluster get` failed with `CannotObtainBlockLengthException`.

**Cause.** A restarted data node does not tell the length of a block that was being written. HDFS closes such a file only on request, or after its hard limit.

**Fix.** A reader that meets this error makes that request, and waits for it (`UnclosedFiles`).

**Test.** `UnclosedFilesTest`, which failed with that error without the fix.

**Found by** an independent test of the operator's tools.
