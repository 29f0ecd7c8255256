# Q16: a filter on a packed result saw rows that an earlier one had removed

**How it showed.** `WHERE cost < price AND 10 / price > 3` divided by zero on a packed result, and not on the same rows stored flat. It was seen once,
and the test reproduces it.

**Cause.** `PackedRelation` applied every filter of one side to that side's chunks, and so before the filters that read the other side or both. It
also skipped a filter with a subquery or a Python UDF, and applied those after it.

**Fix.** A filter that may fail goes to the chunks only if all filters before it do. Otherwise it joins the condition, in its place, where an error
counts only if the pair reaches it. After a filter that only Spark can evaluate, it is left to Spark. An aggregate under such filters is not pushed
into the products, where Spark's optimizer would reorder them again.

**Test.** `ResultSourceTest.aFilterSeesOnlyTheRowsThatPassThoseBeforeIt`.

**Cost.** An aggregate under such filters expands the pairs that pass. Writing the filter that may fail first avoids that.

**Found by** the review of 0.2.0.
