# HDFS stopped when a lost coordinator's host name went with it

**Found by** an independent test of the operator's tools, with Java's hosts file in the place of DNS.

**How it showed.** One of three coordinators was lost, and its name no longer resolved, as is usual in containers and clouds. No name node could take over or start.

**Cause.** HDFS resolves all journal nodes whenever it opens the journal, and fails if one name is unknown.

**Fix.** `JournalNames` gives such a name an address to which nobody can connect, until it resolves again. The journal node then counts as down.
HDFS's own hook for a resolver can pass an unresolved address on, but its metrics dereference that address at once.

**Test.** `JournalNamesTest` checks what HDFS makes of the names. The takeover itself was tried by hand, on real processes.
