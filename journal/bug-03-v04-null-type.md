# `verify` failed on a column of the null type, and on other rare inputs

**Found by** an independent test of Parquet files and of `verify`.

**How it showed.** It exited with 2 for a pandas column of only `None`, for the time zone `+08:00`, and for a key of nanoseconds beside a key after 2262. A column named `#h` gave a false mismatch.

**Cause.** DuckDB cannot cast to its null type, knows no bare offset, and compares such keys as nanoseconds. The column hid a hash of the same name.

**Fix.** The null type is `INTEGER`, as in the job. An offset is given as `GMT+08:00`; after `UTC`, DuckDB silently drops its minutes. A key beyond the range matches nothing. The hash comes before the columns.
A map of INT96 timestamps that has a key twice still fails, with an explicit error. Converting its values needs a new map, and DuckDB builds none with equal keys. A cast would keep them, but goes through the session's zone. DuckDB 2.0 has neither a function that maps a map's values, nor a cast from a list of entries.

**Test.** `ExactResultsTest`.

**Cost.** None.
