# W17: a glob read the rows of a job that never committed

**How it showed.** `read.parquet("parent/*/*")` gave the staged rows of a dead job.

**Cause.** Hadoop's globs match hidden names, and Spark reads the files in whatever folder a glob has matched. Ours lay two folders below the parent.

**Fix.** A job's folder keeps its content in `_job/_files`, so its files lie as deep as those of Spark's own writer, and under a hidden name. A glob
that is deep enough to reach Spark's unfinished files reaches ours too. The folder's name now has `v2-` before the job's id. Version 0.2 would misread
the new layout, and could delete an old result that was set aside; it now ignores the folder. What 0.2 has left is still recovered.

**Test.** `PartitionContract.stagedFilesLieAsDeepAsThoseOfSparksOwnWriter`. `TableWriteTest` recovers folders in the old layout.

**Cost.** Two more folders for each job. Jobs of 0.2 do not see those of later versions, and must not write the same output at the same time.

**Found by** the review of 0.2.0.
