# Q19: one Connect client's write ran another client's code

**How it showed.** Two clients of one Connect server each added their own version of a UDF's jar. Our write of the second client ran the first client's version, and committed its values.
Two clients with a `utils.py` each made all writes fail, and a class that a client had added was not found.

**Cause.** Spark keeps a session's artifacts in a variable of the thread, which new threads do not inherit. Our write submits its jobs from a thread of its own, `JobThread`.
Those jobs got the artifacts of all sessions at once, in the class loader that the executors share.

**Fix.** `JobThread` runs under its caller's artifacts (`JobArtifacts`). Our other threads in a user's application only read files. A lazy join submits its jobs from the thread that Spark gives it.

**Test.** `SessionStateTest.aWriteRunsWithTheJarsOfItsOwnClient`.

**Cost.** None.

**Found by** the review of 0.2.0.
