# An overwrite deleted a file that was rewritten after its submission

**How it showed.** Found by reading the fix of [later rows](bug-new-overwrite-of-partitions-deletes-later-rows.md). Another program rewrote a file under the same name
and to the same length while an overwrite was joining. The overwrite succeeded, and deleted it.

**Cause.** A baseline held only names and lengths.

**Fix.** `SeenFiles` notes each file's version: its time of change, and its inode or ETag where the listing has one. An overwrite of a whole folder compares
them too. A change of owner or permissions is no rewrite.

**Test.** `LateRowsTest.norOneThatWasRewrittenToTheSameLength`.

**Cost.** Two more listings for an overwrite of a whole folder. A `touch` during the join fails the overwrite with `OUTPUT_EXISTS`.
