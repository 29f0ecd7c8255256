# M4: grouping by a long value over a skewed join overflowed

**How it showed.** `GROUP BY` a value of 600 kB that had 5,000 partners threw "integer overflow".

**Cause.** The partial aggregate took its input a batch of rows at a time, and copied the grouping columns for each row. 4,096 copies of that value do
not fit in an array.

**Fix.** `AggregateInputs` also cuts an input at 4 MB of grouping columns, for tiles and for listed pairs.

**Test.** `UnusualQueriesTest.aGroupMayHaveALongValue`.

**Cost.** One more pass over the lengths of an input's grouping columns.

**Found by** the review of 0.2.0.
