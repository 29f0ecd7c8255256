# D3: `saveAsTable` showed some of its partitions

**Found by** an independent record of writers and readers under faults.

**How it showed.** A reader with the jar got 16,000 of 40,000 rows, and a crash made that last.

**Cause.** The new table claimed that the catalog listed its partitions, which were then added 100 at a time.

**Fix.** With the old definition, the commit's own record of the catalog's step covers it. A new definition is created without that claim, so readers list the folder until the last partition is added.

**Test.** `ReplaceTableTest.aReaderGetsAllPartitionsBeforeTheCatalogHasThem`. Its first form passed without the fix: the test's stand-in for the catalog made the planner leave the statement to Spark.

**Cost.** None.
