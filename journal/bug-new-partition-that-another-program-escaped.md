# `join --partition` left the old rows in a folder that was escaped differently

**How it showed.** DuckDB had written `t/site=New%20York`. `join --out t --partition "site=New York" --overwrite` succeeded and made `t/site=New York` beside it. Readers then got the old rows and the new.

**Cause.** Only writes in SQL asked `PartitionSpellings`.

**Fix.** `join` asks it too, before any work, and fails with `OUTPUT_EXISTS`. It knows no types, so it takes a whole number for a number, as readers do: the first fix still left `day=01` beside `day=1`.

**Test.** `JoinCommandTest.refusesAPartitionThatExistsUnderAnotherSpelling` and `refusesAPartitionThatExistsAsAnotherTextOfItsNumber`.

**Cost.** One listing for each level of the partition. `join` cannot keep `01` and `1` as two partitions of a text column.

**Still open.** A later tester saw `p=1.5` committed beside `p=1.50`, and `p=2027-01-05` beside `p=2027-1-5`, which DuckDB takes for one date. Readers got 18 rows in place of 9. One batch also wrote both `p=01` and `p=1`.
No fix was tried. `refusesAPartitionThatExistsAsAnotherTextOfItsFraction` is an expected failure.

**Found by** a tester of the operator's tools. A reviewer pointed to `day=01`.
