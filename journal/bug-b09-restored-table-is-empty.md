# B9: a second run took a created table for empty

**How it showed.** Run from another working directory, the batch looked for a table of the first run in the new directory's warehouse, and committed what it computed from no rows. Options came back redacted.

**Cause.** The checkpoint kept the text of `SHOW CREATE TABLE`, which has no location for a managed table, and hides values that look like secrets.

**Fix.** The checkpoint keeps the table's location and columns. All else comes from the statement itself, which is analysed without its query, so no password is stored. A `CREATE TABLE IF NOT EXISTS` that found its table stores nothing.

**Test.** `SecondRunTest.findsItsTablesAndTheirOptionsFromAnotherDirectory`.

**Cost.** The checkpoint's format has changed.

**Found by** the review of 0.2.0.
