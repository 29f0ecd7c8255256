# An overwrite of a whole folder was refused for old files that it would have replaced

**Found by** an independent test of [an earlier fix](bug-04-append-beside-an-overwrite.md), which had caused it.

**How it showed.** A dead overwrite had set a folder aside, and another program had made it anew. The next overwrite failed with `OUTPUT_EXISTS`.

**Cause.** Every write looks for missing files as a reader does, and a reader must fail there.

**Fix.** An overwrite of all of a folder that it does not read goes on, since its result is the same with the old files or without. They are deleted once the folder has a later result of ours. `saveAsTable` still asks.

**Test.** `InterruptedOverwriteTest.anOverwriteOfTheWholeFolderReplacesThemToo`, which failed without the fix.
