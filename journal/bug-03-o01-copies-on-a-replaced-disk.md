# O1: the status counted the copies on a disk that was gone

**Found by** an independent test of the operator's tools.

**How it showed.** A script replaced three workers' disks, each when `blocks_lacking_copies` was 0, and lost all 30 files.

**Cause.** HDFS credits a data node with its copies for 30 s after its last heartbeat, or until its successor reports. Only `cluster up` waited for fresh heartbeats, and not even it waited for an old disk's list of blocks.
By reading, the figure was also the sum of two work queues that are sampled at different times, so a block could be in neither.

**Fix.** The name node counts the blocks themselves under its lock (`CopyCount`), and says how long its most silent data node has been silent. A node that has not listed its blocks since it registered counts as silent for ever.
`status` and `up` share `MissingCopies.count`, which gives a number only if every node was heard from after the question was asked. Otherwise the field is null.

| option | verdict |
| --- | --- |
| Report null while a node is stale, which is after 5 s. | A script is faster than that. |
| Use `lastContact` of HDFS's page. | It has whole seconds, and nothing about the list of blocks. |
| Probe each data node's port. | A new one listens before it has registered. |

**Test.** `ClusterFolderIT.statusCountsNoCopyOnADiskThatIsGoneOrOld`.

**Cost.** `cluster status` waits for one heartbeat of every data node, which is up to a second, or three if one has just fallen silent. `cluster up` waits twice. The count visits every block.
