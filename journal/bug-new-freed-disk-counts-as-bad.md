# A disk that was freed counts as bad for ten minutes (open)

**How it showed.** On three workers, one disk filled during a write and was freed. 40 s later another filled, and the next write failed with `DISK_FULL`. At no time was more than one disk full. No row is lost or wrong.

**Cause.** `FailureDetector` keeps a bad disk's mark for ten minutes, since a full disk has room again as soon as its task has failed. It avoids the marked workers only while they are a minority, so that a job that fits on no disk fails and says why.

**Why it is open.** No fix was run. The detector cannot tell a disk that was freed from one that is only idle. It could avoid only the workers that have reported last. But if most disks are too small, those would take turns,
each turn would drop a worker's shuffle output, and the job might never end. That would be worse than this error, and needs fault runs to rule out. A new run of the job has no marks.

**Test.** `FailureDetectorTest.aDiskThatWasFullMinutesAgoMakesNoMajority`, which is expected to fail.

**Found by** the check of the promises.
