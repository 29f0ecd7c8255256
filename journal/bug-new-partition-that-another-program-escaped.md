# `join --partition` left the old rows in a folder that was escaped differently

**How it showed.** DuckDB had written `t/site=New%20York`. `join --out t --partition "site=New York" --overwrite` succeeded and made `t/site=New York` beside it. Readers then got the old rows and the new.

**Cause.** Only writes in SQL asked `PartitionSpellings`.

**Fix.** `join` asks it too, before any work, and fails with `OUTPUT_EXISTS`. It knows no types, so it takes a whole number for a number, as readers do: the first fix still left `day=01` beside `day=1`.

**Test.** `JoinCommandTest.refusesAPartitionThatExistsUnderAnotherSpelling` and `refusesAPartitionThatExistsAsAnotherTextOfItsNumber`.

**Cost.** One listing for each level of the partition. `join` cannot keep `01` and `1` as two partitions of a text column.

**The rest of the kind.** A later check saw `p=1.5` committed beside `p=1.50`, and `p=2027-01-05` beside `p=2027-1-5`, which DuckDB takes for one date. Readers got 18 rows in place of 9. One batch also wrote both `p=01` and `p=1`.

`InferredPartitionValue` now gives one text to all texts that a reader may take for one value: numbers of any size, dates and timestamps, booleans, and DuckDB's `NULL`. DuckDB also takes `null` for a null, and `0x10` for 16. Spark's own inference was not used,
since it takes the shards `1f` and `1d` for one number. Nor was its cast alone, which takes `2027-01` for a date. Like `01` and `1`, the versions `1.1` and `1.10` cannot be two partitions.

The batch's two lines had each looked at the folder before either wrote. `BatchValidator` now compares the lines with each other, and each job looks again just before its commit, which costs a second listing.
Two separate commands could still both pass that look, and then both commit. A lock on the table would make all its partitions take turns. But each job already holds a lease that names its output,
from before its last look until after its commit. So the look now begins with the leases, and at least one job sees the other. Both may fail, with an explicit error (`refusesASpellingThatAnotherJobIsAboutToCommit`).

The tests are `refusesAPartitionThatExistsAsAnotherTextOfItsFractionOrTime`, `UniformTableTest.refusesTwoSpellingsOfOnePartition` and `InferredPartitionValueTest`.

**Found by** an independent test of the operator's tools. A review pointed to `day=01`.
