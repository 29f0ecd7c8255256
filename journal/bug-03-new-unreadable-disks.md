# Disks that can be written but not read stalled a join

**Found by** an independent check of a record of commands under faults.

**How it showed.** Reads gave EIO on two of five workers. The join was under half done after 200 s, with over 2,000 failed fetches, and no executor was excluded.

**Cause.** `DiskProbe` only wrote. It also ran only on an idle executor or after a task's exception, and these executors kept making their blocks again.

**Fix.** The probe reads its byte back, and a failed fetch starts it too. That read may come from the page cache, but so do blocks that have just been made again.

**Test.** `DiskProbeTest.soIsOneThatTakesAWriteAndRefusesARead`. On real processes, with half the rows of the first runs, the join committed after 25 s (one run).

**Cost.** One more read for each probe.
