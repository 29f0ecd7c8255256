# Less work for each machine

An executor of the trial cluster reads its own node's blocks from their files.

## The problem

[On sixteen machines](where-the-time-goes-0.4.md), 0.4 was busy, but not with the join. A local block came through the data node over an encrypted socket. That was 29% of the samples of `route 1`, and the data node took another 11% of the machine.

## Local blocks

| way | why not, or why |
| --- | --- |
| HDFS's short circuit | It passes file descriptors over a Unix socket, which needs libhadoop. We ship only jars. |
| its legacy local reader | It asks the data node for each block's path, so it still waits for a frozen one. Its cache of paths is keyed by the port alone, which all nodes of a local cluster share. Its first failure, such as a block that has just been deleted, turns it off for the rest of the process. Each reading user must be named in the data node's settings. |
| **a `ReplicaAccessor`, HDFS's public hook for a reader of one's own** | Chosen. The worker tells its executors where its store is, so nodes in one or several namespaces cannot be confused. |

**Permissions.** The executor is a child of the node, and could always read those files. The block's place and token still come from the name node.

**Old and emptied disks.** A file is read only if its name has the generation that the name node gave, and the block's token lists this store's id. The hook is not told which data node HDFS has chosen, so without the token it would also read a copy that the name node does not count.

**Checksums** are verified as before, 64 kB at a time. The obvious `ChecksumException` would be wrong: HDFS reports the copy of the data node that it had chosen, which may be another, sound one.
So a failure is thrown as a refused token, after which HDFS asks the same node again. That read takes the socket, finds the damage if it is there, and reports it.

**What is lost.** A read of a hung disk no longer ends after 10 s. The task is then repeated elsewhere like any other that hangs, and its shuffle files were on that disk anyway.
