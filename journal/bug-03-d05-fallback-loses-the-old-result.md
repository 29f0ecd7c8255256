# D5: a small join, or one written as CSV, lost the old result

**Found by** an independent record of writers and readers under faults. It was the known issue K14.

**How it showed.** A failed overwrite left 0 of 700 rows, and a killed one left a part.

**Cause.** Every write that evenjoin's writer did not take had Spark's commit, which deletes first.

**Fix.** `CommittedInsert` has Spark's writer stage its files for evenjoin's commit. [The design](every-write-one-commit.md) says which writes still keep Spark's.

**Test.** `CommittedInsertTest.aFailedOverwriteKeepsTheOldRows` and its neighbours. `OpenWriteBugsTest` has the rest as expected failures.

**Cost.** Small writes are forced to disk, and racing overwrites fail. The time was not measured.

## Object stores

A small join's overwrite of Parquet on an object store deleted first too. It now has the commit that a large one has there, which deletes last (`ObjectStoreWriteTest.soDoThoseThatASmallJoinReplaces`). Its further requests were not counted.

These were considered and not built:

- *Other formats and buckets on an object store.* That commit tells a task's files by their names, which end in `.parquet`. It needs names with any suffix first.
- *A site's own committer, or a partition with its own location.* Renaming the old folder aside around Spark's command would cover a failed query. It needs renames, which the stores under such committers lack, and one folder, which such a table lacks.
- *Computing all rows before Spark's command.* It stores every expanded product once more, and a failed write or a crash still loses the old result.
