# W10: an overwrite of a link deleted its target, and writes below a linked partition failed

**How it showed.** An overwrite of `latest -> v1` replaced the rows of `v1`; Spark replaces the link. Appends and dynamic overwrites below a linked `year=1` always failed.

**Cause.** Our commit resolves the output's links, and follows none inside it.

**Fix.** These writes are Spark's, and the plan says why: one that replaces a folder which is a link, and one in place where a partition that it may touch is a link or lies on another device. The command line's `--overwrite` has no counterpart in Spark. It goes on replacing what a link points to, as docs/commit.md now says.

**Test.** `AsInSparkWriteTest.anOverwriteOfALinkKeepsWhatItPointsTo` and `aWriteGoesThroughALinkedPartition`. A partition on another device has no test.

**Cost.** Those writes are not atomic. A write in place on a local disk lists the partition folders that it may touch.

**Found by** the review of 0.2.0.
