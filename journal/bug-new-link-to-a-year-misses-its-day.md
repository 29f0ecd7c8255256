# A reader behind a link to a partition missed a deeper one

**How it showed.** An independent test killed an overwrite of some partitions of `t` while `y=1/day=1` was aside. Reads through a symbolic link to `t/y=1` lacked that day, without an error: by the link, by a folder of links, by a glob and by a table.

**Cause.** `MissingFileSearch` followed only links that dangle. This link's target was there, and the job's folder lay above the target, off the reader's way.

**Fix.** Before the search lists a link to a partition, it looks for the jobs of the target's table.

**Test.** `InterruptedOverwriteTest.aReaderBehindALinkPutsBackADeeperPartition`.

**Cost.** On a local disk, one more look at each folder that the search lists, and a listing of the target's table for each such link. A glob fails once if a match is added behind such a link while Spark lists.
