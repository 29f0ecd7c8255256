# A batch's second run gave a declared table other columns

**How it showed.** A batch declared a table by `CREATE TABLE ... LOCATION` without columns, and a line replaced its folder by files with other columns.
In a second run, a line that was left saw the new columns. In one undisturbed run it sees the old.
It was noted as a lead during earlier fixes, and then reproduced.

**Cause.** Every run repeats such a declaration for its in-memory catalog, and inferred the columns anew.

**Fix.** `Declarations` records the columns in the checkpoint, before any line runs, if some line writes the table's folder. Any other table is still
inferred anew, so that the user can mend an input between two runs.

**Test.** `SecondRunTest.givesATableTheColumnsThatItsFolderHadBeforeALineReplacedIt`.

**Cost.** One more entry in the checkpoint for each such table.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
