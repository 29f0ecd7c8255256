# A stream's write was skipped as a retry

**Found by** a second independent test of retries.

**How it showed.** A program wrote a summary, and its `foreachBatch` refreshed it by the same statement, which did nothing.

**Cause.** A stream runs in a copy of its session, and each session is a try.

**Fix.** It belongs to the try of the session that has started it, if that has written under a run id before.

**Test.** `RetriedJobTest.aStreamIsNoRetryOfTheSessionThatHasStartedIt`.

**Cost.** None.
