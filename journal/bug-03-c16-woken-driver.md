# A paused driver and its retry both committed

**Found by** an independent record of writers and readers under faults.

**How it showed.** With local rows or a start time in the query, both succeeded, with 80,000 rows for 40,000. On S3, a later test saw the same with any query.

**Cause.** The check in the commit looked only for the very same id. On an object store it came before the driver had left any trace.

**Fix.** Each driver enters its write in [the record of a run](run-record.md), looks again, and makes the whole decision once more if there is news.

**Test.** `RetriedJobTest.aDriverThatWakesAfterItsChangedRetryAddsNothing`.

**Cost.** One small forced file and one rename for each write under an id.
