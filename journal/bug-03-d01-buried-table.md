# D1: a write below a table that was set aside buried it

**Found by** an independent record of writers and readers under faults, and an independent test of `cluster put`.

**How it showed.** After a crash between an overwrite's two renames, `join --partition` or `cluster put` made the table's folder anew. Every reader then lacked all other partitions. `cluster get` called the result missing, and a `put` in its place had it deleted.

**Cause.** These entrances cleaned up only beside their own output, or not at all.

**Fix.** `FoldersAbove` restores each missing folder above a path, and each table of which it is a partition. `FolderOutput` calls it, and every commit begins there. `AtomicCopy` calls it before it believes that its source or target is missing. An overwrite that sets the folder aside after that look, and before the write has made its staging folder, is not covered.

**Test.** `FoldersAboveTest`, whose ten cases fail without the fix.

**Cost.** One look at the parent, and one listing for each level of partitions above the output.
