# A write to a similar path was taken for a repair, and read part of a commit

**How it showed.** An independent test of the fix of W21 interrupted an append to `t`, and joined `t` into `t/_summary`, into a new partition, and into the same path on another file system. Each write
committed the part without an error. A symbolic link to one partition was read without an error too.

**Cause.** Any write in or above a folder that was read counted as the rerun or a repair, and paths were compared without their file systems. A commit's record was looked for above the link, not above its target.

**Fix.** The write's folder must be the interrupted commit's table, or a partition that this commit has files for, with the same scheme and host. That must hold for every interrupted commit in the listing.
A local link to a partition is followed.

**Test.** `ReadWholeCommitsTest.aWriteToAnotherFolderIsNoRepair` and `aLinkToAPartitionIsCheckedLikeThePartition`.

**Cost.** A repair that reads and writes one table under two different names now fails, and needs `spark.evenjoin.readIncomplete=true`.
