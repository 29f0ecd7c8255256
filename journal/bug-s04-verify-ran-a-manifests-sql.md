# S4: `verify` ran whatever SQL a manifest held

**How it showed.** A subquery in a forged manifest's `where` overwrote one of the verifier's files and copied another into a shared folder, and the
verdict was "verified".

**Cause.** Expressions went to an unrestricted DuckDB, and only a semicolon was refused.

**Fix.** DuckDB's own parser must find an expression to be a single value, with no subquery and no function that waits, logs or takes SQL.
Independently, before any expression runs, DuckDB is confined to the tables' files and its scratch folder, and its settings are locked. Each worker's
DuckDB is confined too. A manifest still names the inputs, which `verify` reads as Parquet.

**Test.** `ForgedManifestTest` plants six expressions, here and on workers. `DuckDbTest` tries the confinement by itself.

**Cost.** An expression that the user restates may have no subquery either.

**Found by** the review of 0.2.0.
