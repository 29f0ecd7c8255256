# A file that could not be looked at was left out of an input

**Found by** an independent test with failing disks.

**How it showed.** With one damaged inode, `join` committed 3,000 of 4,000 rows, and `verify` approved. A partition folder of mode 644 did the same without any fault.
A batch that updated a partition from its own rows deleted the file that it had not seen.

**Cause.** Hadoop's local listing skips every name whose `stat` fails, for whatever reason. Our own listing noticed the missing name, tried three times, and then went on with the short list.

**Fix.** Only "no such file" means that a file is gone; any other failure is `MISSING_INPUT`. A listing that still lacks a name on its third try fails with `INPUT_CHANGED`.
Each new listing of Spark's is checked in the same way, by reading the local folders' names once more and looking only at those that it lacks.

**Test.** `SkippedFilesTest`. It needs a failure that root gets too, and so uses a path that is too long.

**What is left.** In a partitioned table, Spark's listing still loses a file whose `stat` fails only for that moment. It cannot be told from a file that was added since.
