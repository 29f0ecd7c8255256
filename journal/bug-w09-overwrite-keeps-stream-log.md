# W9: an overwrite on an object store kept `_spark_metadata`

**How it showed.** After an overwrite of a folder that a stream had written, readers followed the old log and never got the result.

**Cause.** The listing of old files skipped every hidden folder, `_delta_log` too, to spare those of the committers.

**Fix.** It skips only the committers' work folders, by name. Emptied folders are removed.

**Test.** `ObjectStoreRaceTest.anOverwriteRemovesLogsAndEmptiedPartitions`.

**Cost.** None.

**Found by** the review of 0.2.0.
