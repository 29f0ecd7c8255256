# The rerun of a killed batch took the dead one for running

**Found by** the recorded check of the promises, under a cut between the coordinators.

**How it showed.** A batch with a checkpoint on HDFS was killed on another machine. While its rerun waited for the lock, another name node took over. After 75 s the rerun failed with "Another batch is running". A third run succeeded, and no row was lost.

**Cause,** by reading. A name node that becomes active starts the minute of every lease anew, a dead holder's too. `Checkpoint.lock` waits a fixed time by its own clock. `DeadJobCleaner.recover` has the same wait, and was not tried.

**Open.** No fix was tried. A longer wait would delay the error for a batch that does run, and a second takeover would outlast it again. It has no test, which would have to wait for a real lease.
