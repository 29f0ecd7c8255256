# S6: an embedded join gave its rows to any local user

**How it showed.** While `join` ran on private tables, another user fetched shuffle blocks from its port on 127.0.0.1, and read the same rows from the temporary folder.

**Cause.** The embedded Spark ran without authentication, and Spark creates its block folders with the process's umask.

**Fix.** An embedded Spark has `spark.authenticate`, for which Spark makes up a secret in memory. Every driver of the command line closes its block folders to other users before its first job (`BlockFolders`), wherever `spark.local.dir` puts them.

**Test.** `StrangersIT.anEmbeddedJoinRefusesThemOnEveryPort` and `anEmbeddedJoinHidesItsShuffleFiles`.

**Cost.** None: an embedded join sends nothing through its ports.

**Found by** the review of 0.2.0.
