# A link into a table with a log was still joined with its removed files

**How it showed.** After the fix of T5, a join of a link to an Iceberg table's `data` folder committed 4 rows for 2. A folder whose partitions are
links to those of a Delta table was accepted too.

**Cause.** `TableLogs` followed only a link at the input's root, and looked only above the place to which that leads.

**Fix.** It follows every folder of a local input, and looks at that place too. A link to a single file below the input still counts as the user's choice of that file.

**Test.** Two more cases of `BadInputTest.refusesAPartOfSuchATableAndAFolderThatHoldsOne`.

**Cost.** One more look-up for each folder of a local input.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
