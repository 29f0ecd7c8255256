# A disk that was freed counted as bad for ten minutes

**How it showed.** On three workers, one disk filled during a write and was freed. 40 s later another filled, and the next write failed with `DISK_FULL`. At no time was more than one disk full. No row is lost or wrong.

**Cause.** `FailureDetector` keeps a bad disk's mark for ten minutes, since a full disk has room again as soon as its task has failed. It avoids the marked workers only while they are a minority, so that a job that fits on no disk fails and says why.

**Options.** A probe cannot tell a disk that was freed from one that is only idle. The detector could avoid just the workers that have reported last. But if most disks are too small, those would take turns,
each turn would drop a worker's shuffle output, and the job might never end.

**Fix.** When a new report would make the marked workers half or more, the oldest marks are dropped, if that leaves a minority. A mark must be 20 s old, which that of a broken disk never is, since its probe reports it every few seconds.
A worker gets one such trial in ten minutes. So disks that are all too small make a majority after at most two reports each, and the job fails as before.

**Test.** In `FailureDetectorTest`, `aDiskThatWasFullMinutesAgoMakesNoMajority` and `disksThatAreAllTooSmallDoNotTakeTurnsForEver`. The fix has not been run against real full disks.

**Found by** the check of the promises.
