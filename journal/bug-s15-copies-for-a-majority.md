# S15: a minority of the workers can take every copy of a block

**How it showed.** Three of seven workers were lost for good, and took input or a result with them. The error was explicit.

**Cause.** A block had three copies, and a commit waited for two.

**Fix, for small clusters.** `cluster up` keeps four copies from seven workers on, so up to eight workers have more copies than any minority can take, and `node --copies` does the same on separate machines.
A commit, and `cluster put`, now wait until each block is on that many workers: three of five or six, and four of seven or eight. That many are left when any minority is down, so the wait never needs a worker that is away.

- A write still needs only two copies. HDFS adds the others when a write has lost a data node, and the commit waits for as long as it adds any. To demand them of every write would fail tasks at each fault.
- A copy on a silent worker counts. That worker either returns with it or is one of the minority, so the commit need not wait for HDFS to give it up.
- A local cluster knows its size. On separate machines it is the number of data nodes that the name node has heard from since it started. So if the name node has restarted while some are down, a commit may wait for too few, although each write still goes to all the copies that it can reach.
- `--min-workers` lowers the number too, and so does a lower `dfs.replication`.

**Still open.** No large cluster can keep the promise: data that outlives the loss of any
199 of 400 machines needs 200 copies, or an erasure code that spreads every stripe over all of them. HDFS has no such code, and we write no storage service.
What Spark's or a table format's own writers write, such as Iceberg's metadata, gets all its copies, but nothing waits for more than two.

**Test.** `CopiesTest`, in which the test of nine workers is marked as a known bug. `ReplicaCheckTest` has a commit and a copy that wait, and a commit that gives up. `ClusterFolderTest` checks how many copies a cluster's jobs ask for.

**Cost.** A third more disk, and one more copy to write, in a local cluster of seven workers or more. With five to eight workers, a commit just after a worker's loss waits for HDFS, for up to a minute if HDFS first picks another lost worker.
If too few of them are left for the copies, the commit fails after two minutes, where it used to settle for two.

**Found by** the review of 0.2.0.
