# A batch's statement computed a CTE with generated ids once for each use

**How it showed.** With `WITH ids AS (SELECT id, k, reflect('java.util.UUID', 'randomUUID') u FROM t) SELECT ... FROM ids a FULL JOIN ids b ON a.id = b.id`, `a.u` differed from `b.u` in all 2,000 rows,
without a fault or an error. In Spark they are equal.

**Cause.** Spark puts a shuffle over such a CTE, and reuses it. A batch plans each side of its join alone, and optimizes it again, which moves each use's own columns and filters under that shuffle.
`JoinStatement` declined a statement only if a whole side of the join was used twice.

**Fix.** It declines a statement that has any part twice that may come out differently. Spark then plans the statement, with our extension, and our commit publishes it. `--explain` says why.
By reading, the other callers are safe: the options of `join` can hold no subquery, and lines share a join only if its sides are filtered tables of files, without a UDF or a random value.

**Test.** `GeneratedIdsTest`.

**Cost.** Such a statement's rows are encoded by Spark, and its join is ours only where it would be in any other query. That includes a statement that uses one window or one limit twice.

**Found by** an independent test.
