# Under the old fetch protocol, a loss inside a cache or an RDD went unnoticed

**How it showed.** With `spark.shuffle.useOldFetchProtocol`, a cache, a lazy checkpoint or a persisted RDD had a shuffle by a random salt. After a loss during our write, or between two queries, the write lost and doubled rows.

**Cause.** Outputs have no ages there, nor under a shuffle manager that is not Spark's. [The join was planned anew](bug-new-losses-that-no-attempt-mends.md), but the new plan read the same caches and RDDs. A loss inside a cache was not seen at all.

**Fix.** `AgelessLineage` needs no ages. It notes which outputs the shuffles under each cache and shuffle have had and lost. If one was lost, and has run again or must, a cache over it is discarded, and the join is planned anew.
It does nothing where outputs have ages.

**Still open.** A shuffle over it cannot be discarded. Under that protocol a rerun keeps the files that it finds, and we do not know what another manager does. So our joins over such a cache or RDD fail with `NOT_REPEATABLE` until it is made again.
`LostShuffleTest.aWriteSurvivesALossUnderASecondShuffleInACacheUnderTheOldFetchProtocol` is an expected failure.

**Test.** `LostShuffleTest.andOneOfACacheUnderTheOldFetchProtocol`, `evenIfTheLossCameBetweenTwoQueries` and `noJoinReadsASecondShuffleThatMayBeAMixtureUnderTheOldFetchProtocol`. No remote shuffle service was run.

**Cost.** That error, also for an RDD that repeats its rows, since nothing says so. A cache whose query is known to repeat is not watched.

**Found by** reading the code.
