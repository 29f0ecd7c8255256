# A late second attempt of a map task hid a mixture

**How it showed.** Without adaptive execution, a side had a shuffle by a random salt, and another shuffle after it. One executor was killed, and our write committed 19,916 rows for 20,000: 1,730 were lost and 1,646 doubled.

**Cause.** After the failed fetch Spark started the second shuffle's unfinished tasks again, although one of them still ran, on the old salts. It ended first, and our copy read its output. Then the new attempt ended, and replaced
that output in Spark's record. So all the ages that [the check](bug-q01-mixed-copy.md) compares looked right.

**Fix.** Such a second attempt needs a loss in a shuffle that the task reads, and counts only until its job ends. `LateDuplicates` notes when we first saw each loss, which is between jobs. A shuffle that reads
the lost one is stale if it is older than that. `StaleBroadcasts` likewise counts a loss in any shuffle under one that may differ.

Our first fix discarded only that shuffle's readers, and the case still failed on real executors: Spark 3.5 goes on giving them its earlier list of outputs when one is replaced.

**Test.** `LateDuplicatesTest` puts Spark's record through the same states.

**Cost.** None without a loss. After one, the stages above it are computed once more, even if no task ran twice. If the copy is among them, the join starts over.

**Found by** an independent test.
