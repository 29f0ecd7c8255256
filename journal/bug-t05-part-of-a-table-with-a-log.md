# T5: a Delta table's partition was joined with its removed files

**How it showed.** `join clicks/day=2027-01-04 ...` committed 100 rows for 60. The same held for Hudi, for a stream's output, for an Iceberg table's
`data` folder, and for a folder with such a table below it.

**Cause.** Only the input's own folder was searched for a log.

**Fix.** `TableLogs` looks in every folder from each file up to the root, and above the place to which a local input links. A folder that the user may
not read is passed over.

**Test.** `BadInputTest.refusesAPartOfSuchATableAndAFolderThatHoldsOne`.

**Cost.** Three look-ups for each folder, 64 at a time. A single file of such a table is refused too.

**Found by** the review of 0.2.0.
