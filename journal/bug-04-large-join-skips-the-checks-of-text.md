# A batch's statement with a large join skipped the checks of its CSV and JSON

**Found by** an independent test of the clients.

**How it showed.** Beside a Parquet table of 48 MB, statements committed views as clicks, joined `007` to `7` and rounded 0.004 to 0.00. Beside one of 100 KB, the same files were refused or read rightly.

**Cause.** [The checks](bug-04-batch-reads-text-unchecked.md) find a table's scans in the optimized plan by its options. If the write is evenjoin's, the optimizer adds one to pin the files' versions. So no scan matched, and there was no file or column to check.

**Fix.** The match ignores all options that begin with `evenjoin.`. That covers the other rules that add one, such as `TellListingsApart`.
To check a whole table if no scan matches would be safer against a further mistake. But it would read, and might refuse, a table whose branch of a union a constant filter has removed.

**Test.** `StatementInputsTest.aJoinThatEvenjoinWritesIsCheckedToo`, which failed without the fix.

**Cost.** Such a statement now pays for the survey, as the others do.
