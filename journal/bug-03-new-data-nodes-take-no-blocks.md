# Data nodes that take no blocks stalled a commit

**Found by** an independent check of a record of commands under faults.

**How it showed.** Two of five data nodes sent heartbeats, but their data port was cut or their `fsync` failed. The join was done, and had not committed 200 s later.

**Cause.** Some pipelines had shrunk to two nodes, and `ReplicaCheck` left the third copy to the name node. That kept choosing the bad nodes, once a minute.

**Fix.** If HDFS has added no copy for 10 s, the commit writes the files that lack one again. It favours the nodes that are left of the shrunken pipelines. If that fails, it goes on waiting.

**Test.** `ReplicaCheckTest.aFileIsWrittenAgainIfHdfsAddsNoCopy`. On real processes, with half the rows of the first runs, the join committed after 35 s where `fsync` failed, and after 129 s where the port was cut. Without faults it took 39 s. Each is one run, and the logs do not say whether a file was written again.

**Cost.** Up to 4 GB may be copied where HDFS was only slow.

**What is left.** With only the data port cut, each new file still pays HDFS's time-outs for the bad nodes, since `BrokenLinks` believes their control port. More than 4 GB are still left to the name node.
