# After an upgrade, the nodes of 0.2.0 could go on without the secret

**How it showed.** An independent test of cluster operations gave new commands to a running local cluster of 0.2.0. They said to create a secret. After that, `cluster up` said "up" and restarted nothing, and a stranger could still delete files.

**Cause.** `cluster up` took a missing secret for the only sign of old nodes.

**Fix.** A node of this version locks one more byte of `node.pid`. If a node runs without that lock, `cluster up` restarts them all, and the other commands, except `down`, say to do so.

**Test.** `RejoinIT.nodesOfAnEarlierVersionAreNamedAndThenRestarted`.

**Cost.** None.
