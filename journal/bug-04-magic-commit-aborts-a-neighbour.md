# With the magic committer, a commit failed the writer of another partition

**How it showed.** Two jobs overwrote different partitions of one table on S3. One failed with `COMMIT_UNKNOWN`, in 2 of 16 writes from four threads.

**Cause.** A commit aborts every upload under its folder, unless another job has a record there. A job has none while its tasks run.

**Fix.** Another job's magic folder counts too. It exists from that job's start.

**Cost.** The uploads of a job that died before its commit are no longer aborted by the next one. They need the bucket's lifecycle rule.

**What is left.** A job that has fenced another must abort all uploads, and can still fail a third in this way.

**Test.** `ObjectStoreWriteTest.aWriteSparesTheUploadsOfAnother`.

**Found by** an independent test of clients and connectors.
