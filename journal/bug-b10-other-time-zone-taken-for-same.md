# B10: a statement was skipped although its meaning had changed

**How it showed.** Under another time zone, `INSERT OVERWRITE DIRECTORY` reported `already_committed` and kept 24 rows for 16. With a checkpoint, an `INSERT` was skipped after its table's `LOCATION` was edited; that was reproduced too.

**Cause.** The digest printed timestamps in the session's zone, where both looked the same, and had no settings. The checkpoint knew only a statement's text and views.

**Fix.** The digest prints constants in UTC, and a batch adds the settings that may change rows. The checkpoint also compares those settings, and every path that the batch spells out for the line; a difference is an error.
A line is now recorded only when it reaches its commit, so one that failed earlier can still be mended by a `SET` or another view.

**Test.** `SecondRunTest.replacesAResultOfAnotherTimeZone` and `refusesToSkipAStatementWhoseTableOrSettingsHaveChanged`.

**Cost.** A second run must have the first one's `--conf`, apart from settings of speed.

**Found by** the review of 0.2.0.
