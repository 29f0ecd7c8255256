# A checkpoint reported a line as committed whose result a later run had replaced

**How it showed.** With one checkpoint, a left join was run, edited to an inner join and run, and run once more with the edit undone. The third run reported the left join as
committed, and its folder held the inner join: 500 rows for 1,000. An independent test of the command line found it.

**Cause.** A line is known by its text, and its record said only that it was done. Nothing compared a line with those that the batch no longer has.

**Fix.** A line's record has what it reads and writes. Before a line changes that for one which is done, `Overtaking` marks the latter. A later run that has
the marked line is refused before any work, unless the line that overtook it still follows it. We do not run it again: it may be an append, and others may have read its result.
The first fix marked only lines that had left the batch. An independent test of it ran two lines together, and then took out the second, or swapped them.

**Test.** `refusesToSkipALineOnceTheOneThatReplacedItsResultNoLongerFollows`, `SecondRunTest.refusesToSkipALineWhoseResultAnEditOfItHasReplaced` and `skipsLinesThatWereDoneInTheirOrderBySeparateRuns`.

**Cost.** One more small file in the checkpoint for each line, forced before its commit. A record of 0.2 has none, and is never marked once it has left the batch.
A line that has begun its commit cannot be edited or removed while the batch keeps an earlier one whose rows it has changed.
