# An overwrite that could not rename blamed another job

**Found by** an independent recorder of requests under disk faults.

**How it showed.** Every rename into the output failed. The old folder stayed aside, and the error said only that another job was stuck.

**Cause.** The job's own attempt to recover finds a folder that is set aside, and cannot tell why it stays so.

**Fix.** The error names a failed disk as a cause, and says where the old files are. Its code is still `JOB_FAILED`, and it still comes after 75 s.

**Test.** None, since only the words have changed.
