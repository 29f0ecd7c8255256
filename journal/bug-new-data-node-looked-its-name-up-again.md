# A data node served no block once its name resolved otherwise

**How it showed.** An independent test made the name service forget a worker's name, or give its two addresses in the other order. Every machine was up, but `cluster get` ended with `TOO_FEW_MACHINES`. No release had this bug.

**Cause.** [The fix against relays](bug-new-relay-to-another-data-node.md) looked the data node's own name up for each connection, though the node stays bound to the address of its start.

**Fix.** `DataNodeIdentity` looks it up once, as the data node starts.

**Test.** `DataNodeIdentityTest`.

**Cost.** None.

**Found by** an independent test of that fix.
