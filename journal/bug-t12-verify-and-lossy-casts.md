# T12: `verify` accepted rounded ids, and rejected an exact result with nanoseconds

**How it showed.** A result whose BIGINT ids were all rounded to FLOAT was verified. An exact result under `left.t <= right.t + INTERVAL 1 SECOND` on
nanoseconds was a mismatch.

**Cause.** Both sides were cast to DuckDB's common type, which for BIGINT and FLOAT is FLOAT. And DuckDB rounds to microseconds before it computes
with a time.

**Fix.** `RowHash` marks each row in which that cast loses something, with one mark for the inputs and another for the result. `NanosecondCheck` asks
DuckDB's plan whether an expression casts nanoseconds to a coarser time. If it does, and the column has any, `verify` says that it cannot repeat the
expression, and asks for it in terms of `epoch_ns`. It does the same [for floats and decimals](bug-new-verify-computes-otherwise.md). A computed column is still compared no more finely than DuckDB computes it.

**Test.** `ExactValuesTest`, here and on workers, and in a packed result.

**Cost.** One more pass over a nanosecond column that an expression computes with. Fingerprints that `--references` has kept are computed once more.

**Found by** the review of 0.2.0.
