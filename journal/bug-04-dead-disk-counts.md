# The copies on a dead disk went on counting

**How it showed.** A worker's file system failed every read and write. For the 130 s that were watched, `cluster status` had no block lacking a copy. The next disk was replaced by the manual's rule, and a file was lost.

**Cause.** A data node checks its disk only after an error, and its heartbeats need none. The node's own probe found the disk broken, but `HungDiskMonitor` acted only on a hang.

**Fix.** The node also ends its daemons when its store has room and takes no write. HDFS then gives that data node up, and copies its blocks. A full disk keeps its daemons for as long as it can be read. An independent test of the first fix showed that a dead disk may still say that it is full.

**Test.** `HungDiskMonitorTest.aStoreThatHasRoomAndTakesNoWritesEndsTheDaemons`.

**Found by** an independent test of the operator's tools.
