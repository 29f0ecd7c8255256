# R5: under dynamic allocation, a write pinned its executors

**How it showed.** With shuffle tracking, the executors that had taken part in one write were never released.

**Cause.** The write removed its shuffles directly. Only Spark's cleaner tells dynamic allocation that a shuffle is gone, and later on it found nothing to remove, and told nobody.

**Fix.** `ShuffleFiles` has the cleaner remove them.

**Test.** `ElasticClusterTest.releasesItsExecutorsAfterAWrite`.

**Cost.** None.

**Found by** the review of 0.2.0.
