# An overwrite of partitions, or on an object store, deleted rows that came after its submission

**How it showed.** Another writer committed a row to a partition while `INSERT OVERWRITE` was joining. The statement succeeded, and the row was gone. That
held for a statement that had started over, and for an update of the table by itself, whose result then matched no order of the two writes. In a batch,
`INSERT OVERWRITE DIRECTORY` of its own input without a join also deleted a file that came between its planning and its turn.

**Cause.** [B3](bug-b03-woken-overwrite.md) gave these outputs no baseline, so they replaced whatever their commit found. A batch's statement without a
join listed its inputs when it was planned, and noted its baseline only at its turn.

**Fix.** `SeenFiles` notes the names and [versions](bug-new-overwrite-deletes-rewritten-file.md) of the files that the statement may replace. Once its commit has shut out other writers, it fails with
`OUTPUT_EXISTS` if a folder that it replaces has any other file. Other partitions may change freely. A batch notes every baseline when it plans the statement.

**Test.** `LateRowsTest`, `WritesOfSparkTest.anOverwriteReplacesNoFileThatCameAfterItWasPlanned`.

**Cost.** Two more listings. A dynamic overwrite lists the whole table when it is planned, since only its rows say which partitions it replaces. Of two
overwrites of one partition that run at once, the later one now fails, and so does an overwrite that an append to its partition overtakes. In Spark both succeed.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
