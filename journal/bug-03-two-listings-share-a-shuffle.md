# Two reads of one folder got the rows of one

**How it showed.** A folder was read before and after an append. The later rows `EXCEPT` the earlier gave none.

**Cause.** Spark's listings are equal if their folders are, so it reuses one side's work for the other. [Computing an operator once](computed-once.md) can make two sides alike, and so makes that more likely.

**Fix.** `TellListingsApart` gives such reads different options if their files differ. It covers the first version of Spark's file sources, which is the default.

**Test.** `SparksOwnScanTest.twoListingsOfOneFolderShareNoShuffle`.

**Cost.** The two lists are compared when the query is planned.

**Found by** looking for the same mistake elsewhere, after an independent test had found it in `MarkUses`.
