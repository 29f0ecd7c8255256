# An append buried the table that an overwrite had set aside, or denied its own part

**How it showed.** An append began while an overwrite was between its renames. It succeeded, the overwrite failed, and readers got only the appended rows.
An append that was already moving its files said that nothing was committed, although the overwrite put the folder back with some of them.
A metastore that was told of a partition between the renames made the folder anew too. The overwrite then failed, and readers got no rows.

**Cause.** The append put back what was set aside, and only later made sure of its folder, which made a new one. After a failed move, it took the missing folder for one without its files.

**Fix.** No job makes its folder until it has found it missing and has then settled what is set aside. After a failed move, it settles that too, and so usually finishes.
An overwrite whose second rename is refused removes a folder that has no files, and tries again.

**What is left.** A second overwrite would have to set the folder aside between that step and the next. If the overwrite dies and another program makes the folder anew, readers still get what that holds.

**Test.** `NestedWritersTest.anAppendNeitherBuriesAFolderThatIsSetAsideNorDeniesItsOwnPart`, which failed without the fix.

**Found by** an independent check of recorded requests.
