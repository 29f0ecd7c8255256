# D2: `saveAsTable` dropped a row that was inserted meanwhile

**Found by** an independent record of writers and readers under faults.

**How it showed.** An insert and a concurrent `saveAsTable` both succeeded, and the row was gone.

**Cause.** The rows went to a spare table's folder, so the commit compared nothing with the old table.

**Fix.** The rows are an ordinary overwrite of the table's own folder. If the table moves, its old folder is compared too, just before the drop. [The design](every-write-one-commit.md) has the details.

**Test.** `ReplaceTableTest.aRowThatIsInsertedMeanwhileStays`.

**Cost.** The overwrite fails with `OUTPUT_EXISTS` in that case.
