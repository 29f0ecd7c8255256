# Q4: a scalar subquery that found two rows doubled the join's rows

**How it showed.** Spark 4 fails with `SCALAR_SUBQUERY_TOO_MANY_ROWS`. With the subquery between our join and our write, the rows were repeated and
committed.

**Cause.** Spark plans the subquery as a `LeftSingle` join. `WrittenJoin` took every type of broadcast join but one as a lookup, and `Pipeline` took
every type that it did not know for a left join.

**Fix.** `Pipeline.lookupType` lists the types that a lookup can run, each with its broadcast side. With any other, the write is Spark's, and the plan
says why.

**Test.** `UnusualQueriesTest.aScalarSubqueryWithTwoRowsFailsTheWrite`.

**Cost.** A write with such a subquery over its join uses Spark's writer and commit. A subquery with an aggregate, such as `max`, is a left join and
is not affected.

**Found by** the review of 0.2.0.
