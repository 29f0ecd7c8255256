# U4: the reader of results left out appended rows

**How it showed.** After an append by pyarrow or DuckDB, or by Spark under an existing view, it gave 1,000 rows of 1,001.

**Cause.** It looked only for `part-*.parquet`, and only when it was loaded.

**Fix.** `ResultFolder` lists the folder for every scan. Any entry that a Parquet reader would see, or that is named like a packed file, must be in the manifest.

**Test.** `ResultGuardsTest.aViewNamesAnyFileThatWasAdded`.

**Cost.** A listing for each scan. A note in a result's folder needs a name that begins with `_` or a dot.

**Found by** an independent test of the reader of results.
