# `join` failed on `to_date` or `ILIKE` in a filter of partitions

**Found by** an independent test of the last fixes. Version 0.3 has it too.

**How it showed.** `--left-filter "day = to_date('2027-01-05')"` over folders `day=...` failed with `JOB_FAILED` and "assertion failed". So did `left`, `nvl` and `ILIKE`.

**Cause.** The digest by which a job resumes lists the files of a plan that is not yet optimized, and had the index evaluate its filters. Spark can evaluate these functions only after it has replaced them.

**Fix.** Such a filter selects no partitions in that listing, as `BETWEEN` already did. The scan itself is still pruned.

**Test.** `JoinCommandTest.aFilterOfPartitionsMayCallWhatOnlyTheOptimizerComputes`.

**Cost.** By the code, a change in a partition that such a job does not read makes it start over instead of resuming.
