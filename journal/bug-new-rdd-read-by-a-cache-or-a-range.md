# A loss went unnoticed under an RDD that a cache's broadcast or a range had read

**How it showed.** One executor was killed under an RDD with a random shuffle, and our write committed about 750 rows too few of 20,000. In one case a broadcast inside a cache read the RDD. In the other it was a lazy checkpoint under `repartitionByRange`.

**Cause.** [The look at a query's RDDs](bug-new-losses-before-our-first-look.md) was compared only under the query's own broadcasts. A cache keeps its broadcast, and the job that samples for a range completes a checkpoint and cuts its lineage.

**Fix.** `StaleBroadcasts` compares it in those two places too. Neither can be computed again, so the join fails with `NOT_REPEATABLE`, and says what to make anew.

**Still open.** We cannot tell whether a loss came before the checkpoint was complete or after, nor whether an RDD repeats. So any loss of its shuffles between the query's start and our join fails the query,
and each later join over that checkpoint, until it is made again. Spark would finish. `LostShuffleTest.aLossAfterALazyCheckpointWasFilledFailsNothing` is an expected failure.
To ignore outputs that have not been computed again would miss one that was computed again and then lost once more.

**Test.** `LostShuffleTest.norOneThatTheSamplingOfARangeHasFilled` and `norACacheWhoseBroadcastHasReadAnRddDuringALoss`.

**Cost.** Those errors. An eager checkpoint avoids them.

**Found by** an independent test of that look.
