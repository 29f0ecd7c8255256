# An overwrite of partitions deleted what was committed to a partition's path

**How it showed.** A dynamic overwrite of `T` was slow before it replaced `day=1`. An append to `T/day=1`, or `join --partition day=1`, committed meanwhile. Both succeeded, and the second job's rows were gone.

**Cause.** Jobs take turns with those whose folders lie beside their own, and these lie one level apart. The overwrite compared the partition before its renames, and never what it had set aside.

**Fix.** It now compares what it has set aside, as the overwrite of a whole folder does, and puts it back if it has any other file. That also holds against other programs.
It can leave the overwrite halfway, with `COMMIT_UNKNOWN`. So a job that writes inside a partition first waits for an overwrite that is replacing it.

**What is left.** Spark's own writer does not wait. An independent test of the fix showed that an overwrite of its own rows then stays half done, and that no rerun can finish it. It is [now taken back](bug-04-overwrite-stays-half-done.md).

**Cost.** Two more listings of each replaced partition, and one of each table above a job that writes inside a partition.

**Tests.** The first two of `NestedWritersTest`, which failed without the fix.

**Found by** an independent check of recorded requests.
