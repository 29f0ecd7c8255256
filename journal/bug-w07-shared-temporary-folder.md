# W7: our write to an object store deleted the unfinished files of Spark's

**How it showed.** Spark's append to one partition succeeded with half of its rows, after our overwrite of another partition had ended.

**Cause.** Hadoop's committer keeps all jobs' files in `_temporary`, and deletes that folder when any of them commits or aborts. Its manifest
committer does the same.

**Fix.** `PrivateFolderCommitter` gives each job `_temporary-JOB`, and stands in for both. S3's magic committer is unchanged: from Hadoop 3.4 it has a
folder for each job, and a job whose uploads it aborts fails with an error. In Hadoop 3.3, which Spark 3.5 has, its jobs share `__magic`, ours and Spark's
alike, as we noted during the first fix. There `PrivateFolderCommitter` stands in for it too.

**Test.** `ObjectStoreRaceTest.aWriteLeavesTheUnfinishedFilesOfSparksOwn` and `aWriteLeavesTheUnfinishedFilesInASharedMagicFolder`. On Spark 3.5,
`ObjectStoreWriteTest.aWriteSparesTheUploadsOfOneThatIsCommitting` has the real committer.

**Cost.** A job that dies before its commit leaves its folder, since nothing shows that it is dead. On ABFS and GCS the files are renamed by
`FileOutputCommitter`, not by the manifest committer. With Hadoop 3.3, S3 copies each file once, even if the magic committer is chosen.

**Found by** the review of 0.2.0.
