# A batch could not rerun an interrupted line that reads its own table in a subquery

**How it showed.** We suspected it, by reading. `INSERT INTO t SELECT ... WHERE v <= (SELECT max(v) FROM t)` was interrupted in its commit. Each rerun of the batch then failed in its check, before any line ran,
with `INCOMPLETE_INPUT`, whose remedy is that rerun. So did a line that repaired the table with `NOT IN`. A line that reads its table without a subquery did recover.

**Cause.** A statement may read part of an interrupted commit if it writes that table. Spark optimizes a subquery alone, so `ReadWholeCommits` asks which statement Spark is executing. A batch plans its lines without executing them.

**Fix.** `StatementRun` tells the rule which write it is planning. By the time the line runs, its interrupted commit has been completed, or the user has chosen to keep it.

**Test.** `InterruptedLineTest.soMayTheRerunOfALineThatReadsItsOwnTable` and `aLineThatRepairsTheTableMayReadItsPart`.

**Cost.** None.

**Found by** reading the code.
