# U6: `evenjoin.explain` described a rewritten join

**How it showed.** Under a `GROUP BY` it predicted 48,000 rows for 80 million. A subquery in the condition threw a `ClassCastException`.

**Cause.** It took the plan in which a side had become an aggregate, and it plans no subquery of a condition.

**Fix.** It optimizes the query without `AggregateBeforeJoin`, and refuses such a subquery with `BAD_QUERY`.

**Test.** `NotebookTest`.

**Cost.** The query is optimized once more.

**Found by** an independent test of the Python package.
