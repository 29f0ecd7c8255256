# A repeat of a job that 0.2 had got wrong reported that result as committed

**How it showed.** 0.2 committed 500 rows for 1,000, through T13. The same `join` with the mended program exited with 0 and `already_committed`, and so did a line of a batch with
`--overwrite`. An independent test of the command line found it.

**Cause.** Two runs were the same job if their options and files were the same. A manifest did not say which program had computed it.

**Fix.** A manifest has a `revision`, which each release raises that mends a wrong result. One with a lower or no revision stands for no repeat: that fails with `OUTPUT_EXISTS`,
and says why, or with `--overwrite` computes the rows again. The guard against applying a job to its own Iceberg input twice, and the completion of an interrupted commit, still take it for the same job.

**Test.** `RepeatTest.aResultOfAnOlderVersionStandsForNoRepeatAndStillVerifies`.

**Cost.** A field in the manifest, which 0.2 ignores. A repeat of any job of 0.2 needs `--overwrite`, even if its result was right.
