# `verify` rejected an exact result that was computed with a double

**How it showed.** After the fix of T12, `--select "id * 1.0D AS x"` with an id above 2^53 was a mismatch. 0.2.0 verified it.

**Cause.** The translation dropped the suffix `D`, so DuckDB computed an exact decimal where Spark rounds to a double. The new check of lossy casts
took that difference for a rounded value.

**Fix.** Such a literal is a double in DuckDB too.

**Test.** `ExactValuesTest.aValueThatTheJoinItselfRoundsToADoubleIsRight`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
