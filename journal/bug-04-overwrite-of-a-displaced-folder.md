# An overwrite of a whole folder is refused for old files that it would have replaced

**Found by** an independent test of [an earlier fix](bug-04-append-beside-an-overwrite.md), which had caused it.

**How it showed.** A dead overwrite had set a folder aside, and another program had made it anew. The next overwrite failed with `OUTPUT_EXISTS`.

**Cause.** Every write looks for missing files as a reader does, and a reader must fail there.

**Still open.** We let an overwrite of all of a folder go on if it did not read it. An independent test showed that this is wrong under Spark's commit: nothing discards the old files, and a reader puts them back between Spark's deletion and its first file. The table then had 4 rows for 1, so the change was undone.
A fix would have to wait until the write is known to have our commit.

**Test.** `InterruptedOverwriteTest.anOverwriteOfTheWholeFolderReplacesThemToo` is an expected failure.
