# A stream failed after Spark had been stopped and started again

**How it showed.** Two tests of `RefusedReplacementTest` failed with "RpcEnv has been stopped", in a process in which an earlier test had used a run id.

**Cause.** To find the session that has started a stream, we asked every session that had used a run id, also those of a Spark that was stopped.

**Fix.** Only sessions of the stream's own Spark are asked.

**Test.** `RestartedSparkTest`.

**Found by** CI.
