# S10: `put` left out a dangling link, and `get` forced nothing to disk

**How it showed.** Both said "copied". A join of the folder that `put` had made committed half of the rows.

**Cause.** Hadoop's local listing skips a file that it cannot find, and its local streams never reach the disk.

**Fix.** `AtomicCopy` lists a local folder itself, and refuses anything that is neither a file nor a folder, a named pipe too. It forces each file and folder of a local copy before the
rename, and the parent after it.

**Test.** `AtomicCopyTest`, which sees the forcing through the JVM's flight recorder.

**Cost.** `get` waits for the disk.

**Found by** the review of 0.2.0.
