# Three ways to mislead a batch's second run

**How it showed.** None needed a fault.

1. A `CREATE TABLE ... LOCATION` had a wrong type, and a join of that table committed nulls. The type was mended, and the second run reported that join as committed.
2. The checkpoint lay in a table's folder, and an overwrite of the table deleted it. The second run, which the error advised, repeated an append.
3. An append had `'${env:RUN_ID}'`, which the scheduler's retry changed. The line passed for a new one, and its rows were there twice. So they would be if it had gained a comment.

**Cause.** (1) Such a declaration is no job, and only its folder was part of what a later line means. (2) Nothing compared the checkpoint with what the lines write. (3) A line is known by its text with the variables' values, and appends may run in any order.

**Fix.** Each is refused before any line runs. (1) The declaration's text is part of the meaning of the lines that use its table. (2) Only an append may write to a folder that holds the checkpoint.
(3) A new line may not append where a line that is done, and that the batch no longer has, has appended, unless they name different partitions. Likewise if they replace what they read.

**Test.** In `SecondRunTest`: `refusesToSkipAStatementWhoseTableHasOtherColumns`, `refusesALineThatWouldDeleteTheCheckpoint` and `refusesAnAppendThatMayBeADoneOneInOtherWords`.

**Cost.** Another batch that appends to the same table, such as the next day's, needs a new checkpoint, as the documents had asked. A checkpoint may not lie in a table even if the batch only replaces some of its partitions, or repairs or drops it.

The checkpoint's format has changed, since the hash of a line's meaning now covers the declarations. With a checkpoint of an earlier version, each line that was begun and uses a table with a declared `LOCATION` is refused,
as if its folders or settings had changed. Nothing is doubled. So finish a night's batch before upgrading. An independent test found this cost.

**Found by** an independent test of the operator's tools.
