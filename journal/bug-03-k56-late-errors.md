# K56: the error came minutes late without workers or a name node

**Found by** [the check of large jobs](check-large-jobs.md), and by an independent check of a record of commands under faults.

**How it showed.** A job of over 10,000 files without workers waited 60 s for each reading of footers, and only then began the wait that ends in its error. A batch of nine joins was still running 230 s after its coordinator had been paused.

**Cause.** Each wait had its own clock: one for each table, and in a batch one for each group and then for each job.

**Fix.** The driver reads footers at once if the application is older than the timeout and has no executor. Under `--cluster`, a job that has lost the cluster's name node for the timeout fails all other jobs of its command.

That was not enough. The nine lines failed together, but the process ended only after 183 s, of which Hadoop's shutdown hooks took 90. A failed command now gives those hooks 15 s, and the batch ended 93 s after the fault (one run). No test covers that limit.

**Tests.** `TooFewWorkersTest.onlyTheFirstTableWaitsForWorkersToReadItsFooters` and `JobMonitorTest.noFurtherJobWaitsForAFileSystemThatItsCommandHasGivenUp`.

**Cost.** Later lines of a batch no longer run if the name node returns after the timeout.

**What is left.** Under `--master`, a batch's lines may use different file systems, and each still waits by itself.
