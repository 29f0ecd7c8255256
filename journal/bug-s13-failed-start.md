# S13: a command failed if the only coordinator restarted while Spark started

**How it showed.** Seed 771004. If the coordinator returned after Spark's last try to register, the command failed with `JOB_FAILED`, within the time for which it promises to wait. `sql` never submitted again.

**Cause.** Only `join` and `batch` had a loop, and neither counted a start that threw. Spark also stops such a context from another thread, after which the constructor can still make it the active one.

**Fix.** `Session.run` is the one loop of `join`, `explain`, `sql`, `verify` and `generate`, and on our cluster a failed start counts as a lost application, for `batch` too. A new context waits until the old one's environment is gone.

**Test.** `LateMasterIT`.

**Cost.** On our cluster, a start that fails for an unknown reason is tried three times.

**Found by** the review of 0.2.0.
