# An append buried the table that an overwrite had set aside, or denied its own part

**How it showed.** An append began while an overwrite was between its renames. It succeeded, the overwrite failed, and readers got only the appended rows.
An append that was already moving its files said that nothing was committed, although the overwrite put the folder back with some of them.
A metastore that was told of a partition between the renames made the folder anew too. The overwrite then failed, and readers got no rows.

**Cause.** The append put back what was set aside, and only later made sure of its folder, which made a new one. After a failed move, it took the missing folder for one without its files.

**Fix.** No job makes its folder until it has found it missing and has then settled what is set aside. After a failed move, it settles that too, and so usually finishes.
An overwrite whose second rename is refused removes a folder that has no files, and tries again.
An independent test of these fixes showed that Spark's own tasks still make the folder anew, with files. No writer can prevent that. So a reader now lists the parent too, and fails if an old result there cannot go back. That costs one listing for each folder that a query names. An overwrite of all of such a folder [fails too](bug-04-overwrite-of-a-displaced-folder.md).

**What is left.** A second overwrite would have to set the folder aside between that step and the next.
An append beside an overwrite was later reported to end with `COMMIT_UNKNOWN` and leave a part. We raced the two 600 times on a local disk, with random delays before each call: 572 appends were whole, 28 failed without a trace, and none was unknown.

**Test.** `NestedWritersTest.anAppendNeitherBuriesAFolderThatIsSetAsideNorDeniesItsOwnPart`, which failed without the fix.

**Found by** an independent check of recorded requests.
