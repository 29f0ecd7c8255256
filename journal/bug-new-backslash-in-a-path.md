# `verify` called a file corrupt whose path has a backslash and `[` or `?`

**How it showed.** `join` read such a file, and `verify` failed with `CORRUPT_INPUT`.
It was noted as a lead during earlier fixes, and then reproduced.

**Cause.** DuckDB takes each path for a pattern, so we escape its `[`, `?` and `*`. But it also splits a pattern at backslashes, and so found no file.

**Fix.** A path with a backslash is passed as it is. As a pattern it finds nothing, and DuckDB then tries it as a plain name.

**Test.** `VerifyCommandTest.readsAFileWhoseNameLooksLikeAPattern`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
