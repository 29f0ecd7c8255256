# Whoever took a stopped data node's port could relay its blocks, and change them

**How it showed.** While making [the fix against impostors](bug-new-impostor-at-a-stopped-port.md), we found it by reading. A test then passed a reader on from another address to a data node that runs, and the reader logged in.

**Cause.** HDFS's login proves that the other end is some data node, but not which. The blocks that follow are encrypted with AES in counter mode, and are not signed. Their checksum is linear, so a relay can flip bits and keep it right.

**Fix.** Each data node gives its own address as the login's realm, which is part of the hash. Our clients, and a data node that calls the next in a pipeline, hang up if that is not the address that they called (`DataNodeIdentity`).

That does not stop somebody who can alter the network's traffic, [which only signed blocks would](bug-new-blocks-are-not-signed.md).

**Test.** `SecuredClusterIT` puts a relay before a reader's data node, and between the two of a pipeline.

**Cost.** A data node must be reached at its own address, and not through a forwarded port. A program without our classes makes no such check. It sets a field of HDFS's by reflection, in the version that the cluster brings.
