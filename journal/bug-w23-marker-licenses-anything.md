# W23: on S3, `join` without `--overwrite` deleted confirmed rows

**How it showed.** A join that was paused while another committed removed the winner's `_SUCCESS`, and its rerun deleted the winner's rows. A
`_pending-` marker that had stayed let the same command delete rows that were appended later.

**Cause.** A marker allowed its job to replace whatever the folder held. The last check of the folder came before anything kept other jobs out.

**Fix.** The marker lists the job's files and those that it was allowed to replace, and a rerun refuses a folder that holds any other
(`PendingMarker`). The folder is checked again once [other commits are fenced](bug-w08-two-overwrites-on-a-store.md). A job deletes only a `_SUCCESS`
that it saw then, or one that marks no whole result.

**Test.** `ObjectStoreRaceTest.aJoinWithoutOverwriteNeverTouchesTheResultOfOneThatOvertookIt` and `aMarkerThatHasStayedLetsNoJoinDeleteLaterRows`.

**Cost.** One more listing. The marker has a new field, `replaces`; an overwrite that 0.2 left halfway must be run again with `--overwrite`.

**Found by** the review of 0.2.0.
