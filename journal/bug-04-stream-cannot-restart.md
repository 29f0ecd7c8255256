# A stream that overwrites its own partitions could not restart

**Found by** an independent test of the clients.

**How it showed.** After a kill in a commit, every restart failed with `AMBIGUOUS_RERUN`.

**Cause.** The rows of `foreachBatch` are an RDD, which might have come from the target, and gives its statement no identity.

**Fix.** `MicroBatch` knows that RDD as the one of the running batch. Its sources are those of the stream's plan, and its identity is the ids of the stream and the batch. A stream that reads its own target still asks.

**Test.** `RetriedJobTest.aStreamRestartsAfterAnInterruptedOverwriteOfItsMicroBatch`.

**Cost.** None.
