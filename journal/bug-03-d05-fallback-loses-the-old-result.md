# D5: a small join, or one written as CSV, lost the old result

**Found by** an independent record of writers and readers under faults. It was the known issue K14.

**How it showed.** A failed overwrite left 0 of 700 rows, and a killed one left a part.

**Cause.** Every write that evenjoin's writer did not take had Spark's commit, which deletes first.

**Fix.** `CommittedInsert` has Spark's writer stage its files for evenjoin's commit. [The design](every-write-one-commit.md) says which writes still keep Spark's.

**Test.** `CommittedInsertTest.aFailedOverwriteKeepsTheOldRows` and its neighbours. `OpenWriteBugsTest` has the rest as expected failures.

**Cost.** Small writes are forced to disk, and racing overwrites fail. The time was not measured.
