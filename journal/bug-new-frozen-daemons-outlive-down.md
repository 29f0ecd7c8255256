# `cluster down` left the frozen daemons of a dead node

**How it showed.** An independent test froze a node's daemons with SIGSTOP, and killed the node's own process. `cluster down` said "down" and left them. They kept their ports, so `cluster up` blamed a copy of the folder.

**Cause.** `down` found a node's processes through the one that has locked its folder. A daemon ends by itself when that one does, but a frozen daemon cannot.

**Fix.** `down` and `up` also kill the daemons whose working folder is that of a node which is down, and their executors. A copy of the folder is another folder, so the original's daemons stay.

**Test.** `NodeFolderTest.downEndsTheDaemonsThatADeadNodeHasLeft`.

**Cost.** Both commands read the machine's list of processes once.
