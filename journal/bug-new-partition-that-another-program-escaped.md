# `join --partition` left the old rows in a folder that was escaped differently

**How it showed.** DuckDB had written `t/site=New%20York`. `join --out t --partition "site=New York" --overwrite` succeeded and made `t/site=New York` beside it. Readers then got the old rows and the new.

**Cause.** Only writes in SQL asked `PartitionSpellings`.

**Fix.** `join` asks it too, before any work, and fails with `OUTPUT_EXISTS`. It knows no types, so it compares the values as text: `day=01` and `day=1` are two partitions to it.

**Test.** `JoinCommandTest.refusesAPartitionThatExistsUnderAnotherSpelling`.

**Cost.** One listing for each level of the partition.

**Found by** a tester of the operator's tools.
