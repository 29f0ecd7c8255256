# S12: the manifest ignored redaction, and local files Hadoop's umask

**How it showed.** A result's manifest had the hot keys' values and the ON clause's literals despite `spark.sql.redaction.string.regex` and `shownKeys=0`. Under `fs.permissions.umask-mode=077`, our
local files were readable by all. YARN's cluster mode put `--conf` secrets on a command line, which [S16](bug-s16-yarn-arguments.md) mends.

**Cause.** Only the SQL tab asked for the two settings. The local store bypasses Hadoop's file system, and with it the umask.

**Fix.** Under either setting the manifest has no key's value or hash, and the pattern applies to the clause. The local store applies a umask that the site has set, even to Hadoop's default of 022.

**Test.** `PrivateResultTest` and `UmaskTest`.

**Cost.** A report of such a result shows no keys. Each process that writes local files parses Hadoop's defaults once.

**Found by** the review of 0.2.0.
