# A task could not ask for the sizes of a block's copies

**The problem.** A Delta `MERGE` failed after an executor was killed, with `NotSerializableException: Promises and Futures cannot be serialized`. If a cached block has several copies, and one is on another executor of the
task's host, `BlockFiles` asked Spark for their sizes. The answer to `getBlockStatus` holds futures, so that call works only on the driver. Any query over such a block failed, with or without a join.

| option | verdict |
| --- | --- |
| Skip the check for such a block | A truncated file would lose rows silently. |
| Compare with the one size that Spark sends | Copies that were computed apart may differ, so a whole file could be called truncated. |
| **Ask through `DriverCalls`** | Chosen. The driver makes the same call, and answers with one number. |
