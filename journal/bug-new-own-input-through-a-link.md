# The rerun of an overwrite applied twice if it read its own folder through a link

**How it showed.** An independent test killed a driver in the commit of a dynamic overwrite that added 1 to the rows of its own folder, which it read through a symbolic link. The rerun failed with `INCOMPLETE_INPUT`.
With `readIncomplete=true` it succeeded, and 7,000 of 10,000 rows had got 2.

**Cause.** `OwnInput` compared paths as text, so [the overwrite recorded no digest](bug-new-own-input-behind-a-cache.md).

**Fix.** Local paths are also compared behind their links. The rerun still needs `readIncomplete`, and then completes the first run.
The partitions of a catalog's table [came later](bug-new-own-input-under-another-name.md).

**Test.** `HiddenOwnInputTest.aRerunThatReadsThroughALinkCompletesIt`.

**Cost.** An overwrite resolves the path of each local file that it reads.
