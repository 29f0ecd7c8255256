# A missing day's write was skipped as a finished day's

**Found by** a second independent test of retries.

**How it showed.** Each day came through a scratch table that was dropped and made again. The retry began with the second day, and succeeded without its rows.

**Cause.** A try counted as departing from an earlier one only by a new statement beside an entry whose files were not dropped.

**Fix.** Dropped entries count too, and so does passing over an earlier entry of the same folders.

**Test.** `RetriedJobTest.aMissingDayIsNotSkippedIfItsScratchTableIsDroppedOrAlreadyHasIt`.

**Cost.** Such a retry asks, where 0.3 finished it if its write had no join.
