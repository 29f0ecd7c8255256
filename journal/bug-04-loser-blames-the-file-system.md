# The loser of two overwrites blamed the file system

**Found by** [the recorded check of the promises](runs/promise-check-0.4.md#the-eight-violations).

**How it showed.** An overwrite of the whole folder committed while one of partitions was sorting its staged files. The loser said `JOB_FAILED`, "Could not move ... Check that its file system is up".

**Cause.** Its staging directory lies inside the folder, and went with it. Every `IOException` of that commit got the same words.

| option | verdict |
| --- | --- |
| Report `OUTPUT_EXISTS`. | Not built. `RetryPolicy` starts a job over on a cluster after `JOB_FAILED`, and never after that code. An append, or an overwrite of partitions that the winner lacks, would then fail where by the code it now succeeds. |
| Compare the folder with the baseline after any failed commit. | Not built. It would change the errors of all kinds of commit, for the sake of one code. |
| **Keep the code, and name the cause.** | Chosen. |

**Fix.** If a commit into a folder fails and its staging directory is gone, the error says that another job has replaced or deleted the folder, or has taken this job for dead.

**What is left.** A local master does not start over, so it reports `JOB_FAILED` even if the winner has filled the same partitions. The check's script demands `OUTPUT_EXISTS`, and still fails for that reason.

**Tests.** `NestedWritersTest.anOverwriteOfPartitionsThatLosesItsFolderDoesNotBlameTheFileSystem` failed without the fix. The test after it shows what is left.

**Cost.** Two more calls after a failed commit.
