# Two links in a loop hung the command line

**How it showed.** An independent test gave `evenjoin join` an input with two links to `.`. It had been refused in 4 s, but since [the search for missing folders](bug-new-globs-that-are-still-missed.md) there was no answer in a minute.

**Cause.** The search runs before the links are checked, and followed them breadth first to the system's limit of 40 levels.

**Fix.** `MissingFileSearch` does not enter a link to a folder above it.

**Test.** `TableFilesTest.twoLinksInALoopAreRefusedAtOnce`.

**Cost.** One more look at each local folder of the search.
