# A15: `EXPLAIN` of `CREATE TABLE AS` did not say whose write it is

**How it showed.** The plan said only that the write is planned when the command runs.

**Cause.** Spark's command makes its write at run time.

**Fix.** `ExplainNewTable` makes the same write, and appends its plan. It acts only in `EXPLAIN`. Our notes on a plan would have been the shorter way, but Spark also asks for them while a statement runs, and planning a write can refuse it.

**Test.** `NotebookTest.explainOfCreateTableAsSaysWhoseWriteItIs`.

**Cost.** That `EXPLAIN` analyzes its statement twice, and samples the tables as that of an `INSERT` does.

**Found by** an independent test of the planner's rules.
