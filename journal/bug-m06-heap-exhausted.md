# M6: out of heap, an embedded join exited with 52 and said nothing

**How it showed.** There was no message and no line of JSON.

**Cause.** Spark ends an executor's process after a task has run out of memory, and embedded, that process is the command's.

**Fix.** An embedded Spark has `spark.executor.killOnFatalError.depth=0`. The task then fails like any other, and the command ends with exit code 4 and names `EVENJOIN_HEAP`.

**Test.** `LauncherIT.aTaskThatRunsOutOfHeapIsAnOrdinaryError`.

**Cost.** None.

**Found by** the review of 0.2.0.
