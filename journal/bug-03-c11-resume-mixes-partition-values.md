# A resumed job mixed old and new partition values

**Found by** an independent test of retries.

**How it showed.** An input's partition was renamed in the catalog between two runs, and 250,664 of 6,000,000 rows had the old value.

**Cause.** A scan was described by its files alone.

**Fix.** `ScannedFiles` describes each file with its partition's values, for resuming and for completing an interrupted commit.

**Test.** `ResumedWorkTest`.

**Cost.** None.
