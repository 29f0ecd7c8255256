# S11: `cluster down` killed processes outside a container

**How it showed.** A node in a container wrote its pid, 1. `down` on that folder from outside killed everything under the machine's pid 1.

**Cause.** The lock showed that a node runs, and the number in the file was taken to be that node's pid here too.

**Fix.** A process counts as the node only if it has the pid file open. That needs no record of namespace, boot or start time, and a forged file gains nothing. If the folder is locked by
a process that cannot be seen, `down` fails and says so, and `up` and `status` count the node as running.

**Test.** `NodeFolderTest`.

**Cost.** None. `status` shows no pids of another user's nodes.

**Found by** the review of 0.2.0.
