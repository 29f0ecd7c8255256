# A file whose length the disk failed to tell was skipped

**Found by** the recorded check of the promises, under disk errors.

**How it showed.** The disk answered the second `stat` of one input file with EIO, once. A join in Spark SQL committed 30,000 of 40,000 rows.

**Cause.** Hadoop asks for a local file's length with `File.length`, which answers 0 on any error. Readers skip empty files, and [the check of a listing](bug-03-new-skipped-files.md) looked only at the names that it lacked. The command line's listing had the same gap.

**Fix.** A local file that is listed as empty is looked at again, with a call that reports errors. If it has data, the listing counts as lacking it, and is made again.

**Cost.** One `stat` for each empty local file.

**Test.** `SparksOwnScanTest`, whose three new cases failed without the fix.

**What is left** is what the earlier fix left. A file that the command line names by itself is not looked at again either, but a table without data is refused.
