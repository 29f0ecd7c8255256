# On an object store, an overwrite with a hidden read of its folder was applied twice

**Found by** [the fix for other file systems](bug-03-k06-hidden-own-input.md), which left it open.

**How it showed.** The rerun of an interrupted overwrite ran with other constants, which may have come from the half-replaced folder.

**Cause.** The record named only files and folders.

**Fix.** It also has the statement's shape and identity, and the rerun asks as it does on HDFS. An overwrite with other operators still runs, since it looks the same as the one by which a user mends the folder.

**Test.** `ObjectStoreWriteTest.theRerunOfAnOverwriteAsksIfItsConstantsDiffer`.

**Cost.** After a crash in its commit, such an overwrite asks if it has the time of the try in it, a UDF or an unknown source.
