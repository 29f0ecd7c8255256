# `sql` exited with 0 though its answer was not written

**How it showed.** `evenjoin sql "SELECT 1" > /dev/full` exited with 0. On a disk that fills, it would leave a part of the rows. An independent test found it.

**Cause.** Java's `PrintWriter` throws nothing. It only notes an error, and nobody asked.

**Fix.** `Main` asks after `sql`, and fails with `JOB_FAILED`. Other commands keep their exit codes: a join that has committed must not be reported as failed.

**Test.** `SqlCommandTest.failsIfItsAnswerCannotBeWritten`. With the fix undone, it fails on the exit code 0.

**Cost.** `sql ... | head` can now end with 4.
