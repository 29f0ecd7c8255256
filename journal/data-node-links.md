# A broken link to a data node

**Decision.** When a read or a write of HDFS has made no progress for a second, the plugin opens a connection to the data node. If that gets no answer within 1.5 s, the client goes on
with another replica, and avoids that node for 30 s. A node that is only slow keeps its full time-out.

## The problem

HDFS has one time-out for connecting and for reading. Ours is 10 s, and a pipeline adds 5 s for each node. The failure detector avoids machines that it suspects, but each executor probes only two
random peers a second, so among 400 machines it may never find one broken link. It knows nothing of the driver's links. [Such waits](broken-links.md#not-solved-in-01) took a profile from 4 s to 14.

## Options

Only the last was built.

| | why not, or why |
| --- | --- |
| A time-out of 2 s | A busy disk takes that long, and its readers would then fail. |
| Hadoop's hedged reads | They copy every byte once more, and ask again of a node that is only busy, [which made things worse](broken-links.md#one-slow-machine-sets-the-pace-for-all) in the shuffle. |
| A thread that closes stalled sockets | Hadoop waits in a selector, which a close does not wake. For a socket that is still connecting, nothing does. |
| **Probe the node when an answer is late** | Its kernel answers however busy it is. A read does this on its own thread, in a subclass of the client. A timer does it for the writes. |

`BrokenLinksTest` runs a real HDFS in a network namespace, drops the packets to one data node, and sets HDFS's time-outs to an hour. The times before are those of our settings, and were not measured.

| seconds | before | now |
| --- | --- | --- |
| a new read | 10 | 1.6 |
| a read that had begun | 20, since HDFS tries the same node twice | 2.7 |
| a write of three copies | 15 to 25 | 3.8 |
| a write of two copies | 15 to 20 | 3.7 |

A pipeline of two nodes that loses one is left with one copy, and its task runs again. So it waits 2.5 s for the node first. It used to wait for the time-out, with the same end.

## What is left

- A writer cannot probe the link between the second and third node of its pipeline. That break costs the time-out, unless the failure detector finds it.
- A frozen data node's kernel answers too. A read from it waits for the time-out, unless the detector or the name node already avoids it.
- With a socket factory or local interfaces of the user's own, reads are left to Hadoop.
