# An overwrite with a hidden read of its folder was applied twice

**Found by** [an earlier reading of the code](bug-new-own-input-under-another-name.md).

**How it showed.** After an interrupted commit, a constant or a UDF brought values of the half-replaced folder into the rerun.

**Cause.** An overwrite whose plan did not read its folder left no digest, and simply ran again.

**Fix.** An overwrite of partitions on a local disk or HDFS records its identity. It runs again unasked only if that is the same and it has no function of the user. One with other operators still counts as another statement.

**Test.** `HiddenOwnInputTest.soDoesOneWhoseConstantAnotherReaderHasTakenFromThePart` and `anOverwriteWithAFunctionAsks`.

**Cost.** After a crash in its commit, such an overwrite asks if it has the try's time in it, a UDF or an unknown source.
