# A subquery under OR failed the write of a join

**Found by** a comparison with stock Spark.

**How it showed.** A written join with `IN` or `EXISTS` under `OR` failed with `UNSUPPORTED_CALL`.

**Cause.** The digest by which a write resumes asked each join type for its SQL, and Spark's `ExistenceJoin` has none.

**Fix.** That type has a name in the digest. Any other failure to digest a plan now means that the statement cannot be recognised: it does not resume, and its rerun asks.

**Test.** `RetriedJobTest.aSubqueryUnderOrDoesNotFailTheWrite`.

**Cost.** None.
