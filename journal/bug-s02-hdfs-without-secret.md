# S2: HDFS, the catch-up port and the web pages took anyone

**How it showed.** On a cluster with a secret, plain HTTP requests read a committed result, replaced its rows and deleted it.

**Cause.** HDFS ran without Kerberos, and so believed the name that a caller gave. The catch-up port and the web pages asked for nothing.

**Fix.** HDFS runs with Kerberos, and every key is derived from the secret, so there is no database and nothing to install.

- All daemons share one principal, which names no host. So names, addresses and reverse lookups do not matter.
- Each node's process serves Apache Kerby's KDC, from which its own daemons and other people's programs log in. Kerby lets a request through whose proof is of a kind that it does not know, so only a key or a ticket is accepted.
- Drivers and executors hold the secret, and so write their own ticket (`ClientLogin`). A first trial had them ask the coordinators, which would make every login wait for a frozen one, and fail while the only one restarts.
- Tickets last 20 years, and the clocks may differ by ten. Each holder of a ticket holds the key too, so expiry would protect nothing.
- Every HTTP port demands a digest (`HttpDigest`): Spark's pages, Hadoop's pages with WebHDFS, checkpoints and segments, and the catch-up port. The last also encrypts its answer, because a coordinator must not copy a store from an impostor.
- A wrong secret now shows at the first request for the status, so the separate check of Spark's handshake is gone.
- The fetch proxy already ran on Spark's RPC, and is now covered by the test.

Nothing in the store changes, so an existing cluster keeps its files: a result that 0.2.0 had written with three coordinators passed `verify` after the upgrade. [The guide](../docs/cluster.md#other-programs) says how other programs get in, and the fault runs' readers and stock Spark come in that way.

This fix left the clients open to [an impostor at a stopped daemon's port](bug-new-impostor-at-a-stopped-port.md), which has its own entry.

**Test.** `StrangersIT` lists every port of a cluster that runs a job, and is refused at each in its own protocol. It also reads with Hadoop's shell, and waits for a standby's checkpoint. It tries Spark's handshake with a wrong secret too: `SecuredClusterIT` had done so through a worker, which is now refused earlier, at the master's page. `StoreServerTest` and `HttpDigestTest` try a wrong secret, an impostor and a replay.

**Cost.** Programs that read the cluster's HDFS or its pages need the files in `access`. All nodes and clients must be upgraded together. Each node has one more port, 7017 or 7018. Each connection to a name node or a data node takes a handshake, and each request for a page two round trips; that was not timed. The installation has ten more jars, of Apache Kerby.

**Found by** the review of 0.2.0.
