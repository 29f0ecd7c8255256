# An impostor at a stopped daemon's port was taken for the daemon

**How it showed.** While fixing S2, we found it by reading, and listed it as a known issue. A test then stopped one of three coordinators and listened on its ports, without the secret. A standby name node began to upload its checkpoint there, which holds the keys of HDFS's delegation tokens.
ZooKeeper's clients and voters began their sessions. A relay in front of a data node read a block in clear.

**Cause.** HTTP's digest proves only who the client is. The logins of ZooKeeper and of HDFS's blocks prove both sides, but protect nothing that follows. So an impostor could pass the login on to a daemon that runs, and then use the connection himself.

**Fix.** HDFS's HTTP and all of ZooKeeper's ports use TLS, and blocks are encrypted.

- The certificates come from an RSA key that is derived from the secret (`Authority`), so there is nothing to install or to copy, and nothing in the store changes. A result that 0.2.0 had written with three coordinators passed `verify` after the upgrade. They never expire. Our own clients do not look at the host's name.
- Java has no API to write a certificate. Bouncy Castle would have put 8 MB of signed jars on every job's class path, for the forty lines of `Der`.
- A data node's WebHDFS does not pass our filter, so a stranger could make it connect to any address. It now demands the client's certificate.

The other links were read, and need no change. Spark's handshake, which the fetch proxy uses too, and Hadoop's calls prove both sides and encrypt with a key from the login. A KDC's answer is sealed with the client's key, and so is the catch-up port's.

Two things remained: [blocks are not signed](bug-new-blocks-are-not-signed.md), and [Spark's status pages proved nothing](bug-new-false-status-page.md).

**Test.** `StrangersIT.whoeverTakesThePortsOfAStoppedCoordinatorIsToldNothing`, and its foreign certificates at each port. `SecuredClusterIT` has the relay. A false segment of the journal is not tried, since the port would have to change hands between two requests; the journal node's port is only shown to speak TLS.

The probes with a foreign certificate and with none were later run against daemons that demand none. Both failed at the data node and at ZooKeeper's port for clients. At ZooKeeper's two ports for peers they could not:
a peer hangs up on a silent caller, which looks like a refusal. `zooKeeperNeedsBothTheCertificateAndThePassword` replaces them there. It logs in with the right password and sends a request, and it does fail.

**Cost.** The protocols change, so all nodes must be stopped for the upgrade. HDFS's pages and WebHDFS need `https://` and the files in `access`. A command on the cluster takes about 0.35 s more of one core, for the key and its first handshake. Every block is encrypted and decrypted at each hop, and data nodes can no longer send it straight from the page cache.
