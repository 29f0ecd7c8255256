# `verify` approved a declared type that changed a value

**Found by** a reading of [what `verify` shares with the job](bug-03-k19b-verify-shares-the-reading.md).

**How it showed.** A result with `10.55` for a CSV's `10.551`, or with a date for a time of day, was approved.

**Cause.** Only inferred numbers were checked. DuckDB's casts round and cut, as those of 0.3 did.

**Fix.** `TextCasts` fails if a cast to a decimal or a date changes the value.

**Test.** `ExactResultsTest`.

**Cost.** Two more casts for each such value; they were not timed.

**What is left.** DuckDB reads JSON's numbers directly in the job's types. Its extension for Iceberg is not in its jar, and the packaged builds are for 1.5, while ours is 2.0.
For [a map of INT96 timestamps with a key twice](bug-03-v04-null-type.md), four casts were tried. A cast between maps fails with "Map keys must be unique", and DuckDB has none between a map and a list of structs.
