# `join --partition` wrote into a folder that held a flat result

**How it showed.** One join committed 10 rows to a folder, and another committed 10 with `--partition day=1` to the same. Spark then counted 10 rows there, without an error. Our own readers refused the folder.

**Cause.** The second join looked only at its partition's folder. Spark skips files that lie beside such folders.

**Fix.** The join is refused with `OUTPUT_EXISTS`, before any row moves, if a visible file named `*.parquet` lies in a folder on the way to its partition. The other order was refused already, since the output exists.

**Test.** `JoinCommandTest.refusesAPartitionThatWouldHideTheFilesBesideIt`.

**Cost.** One more listing for each level. A table that has such a stray file takes no partition from `join` until that is moved.

**Found by** reading the code.
