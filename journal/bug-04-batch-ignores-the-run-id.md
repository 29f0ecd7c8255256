# A batch's statements ignored the run id

**Found by** an independent test of the operator's tools.

**How it showed.** A retry with the id and without the checkpoint doubled an append, or deleted a later load.

**Cause.** A statement is recorded in its batch's checkpoint, and the id was dropped.

**Fix.** Such a batch is refused before it starts. To honour the id, each line would need two records that agree, and a line that the checkpoint skips would leave its entry unclaimed.

**Test.** `InterruptedLineTest.aRunIdIsNotIgnored`.

**Cost.** A batch that had both an id and a checkpoint must drop the id.
