# A file that could not be looked at was left out of an input

**Found by** an independent test with failing disks.

**How it showed.** With one damaged inode, `join` committed 3,000 of 4,000 rows, and `verify` approved. A partition folder of mode 644 did the same without any fault.
A batch that updated a partition from its own rows deleted the file that it had not seen.

**Cause.** Hadoop's local listing skips every name whose `stat` fails, for whatever reason. Our own listing noticed the missing name, tried three times, and then went on with the short list.

**Fix.** Only "no such file" means that a file is gone; any other failure is `MISSING_INPUT`. A listing that still lacks a name on its third try fails with `INPUT_CHANGED`.
Each new listing of Spark's is checked in the same way, by reading the local folders' names once more and looking only at those that it lacks.

**Test.** `SkippedFilesTest`. It needs a failure that root gets too, and so uses a path that is too long.

**The second fix.** Spark's listing still lost a dangling link, which is now `MISSING_INPUT` unless `pathGlobFilter` excludes it, and a partition's file whose `stat` failed only for that moment. Such a file cannot be told from one that was added since, but need not be:
a listing that no query has seen yet may have both. So the first listing of a partitioned folder, or of a catalog's partition, is made once more if it lacks a file. The test is `SparksOwnScanTest`.

**What is left.** A batch's statement still skips a dangling link. It is planned before earlier lines have written the link's target, and refusing it failed a sound batch. The listing after a `REFRESH` is not made again, since nothing shows when Spark made it. Nor is a third made if `stat` fails in both listings and in neither check.
