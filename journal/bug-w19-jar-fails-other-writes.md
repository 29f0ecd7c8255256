# W19: the jar failed writes that have no join

**How it showed.** Every write failed where `hdfs://` is served by `ViewFileSystemOverloadScheme`, and so did one whose options set up its file system. Under `LC_ALL=C`, a write failed if its folder held a name that is not ASCII. If the folder's own name is not, Spark fails too.

**Cause.** The look for a crashed overwrite ignored the write's options, took `hdfs://` for HDFS's own client, and turned local names into strings and back.

**Fix.** It uses the options, and skips a file system that it cannot open. `hdfs://` by another class is written through Hadoop's committer, like any store that we do not know; the command line refuses it with `NO_ATOMIC_RENAME`. Local listings keep their paths.

**Test.** `AsInSparkWriteTest.aWriteMaySetUpItsFileSystemByItsOptions` and `hdfsMayBeServedByAnotherClass`; `LocalCommitTest.aNameThatTheLocaleCannotSpellIsListed`.

**Cost.** None.

**Found by** the review of 0.2.0.
