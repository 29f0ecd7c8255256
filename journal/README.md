# Journal

One entry for each key decision: the problem, the options with their numbers, and the wrong guesses.

| | |
| --- | --- |
| **The join** | [why Spark](why-spark.md), [the batch format](batch-format.md), [hashing](hashing.md), [what every task guarantees](task-guarantees.md), [finding hot keys](hot-key-detection.md), [tiles from exact counts](tiles-from-exact-counts.md), [the chunk rule](chunk-rule.md), [outer padding](outer-padding.md), [placement](placement.md), [an even load on Spark's own scheduler](load-cap.md), [sides that are computed again](repeatable-sides.md) |
| **Giant keys** | [time windows](band-join.md), [refusal](refusal.md), [predicting a size](prediction.md), [packed results](packed.md), [reports without the product](reports.md) |
| **Speed** | [the scan](scan.md), [the tile writer](tile-writer.md), [encodings](encodings.md), [start-up](start-up.md), [the compiler](compiler.md), [buckets that spill](spilling.md), [from 16 workers to 400](scale.md), [many hot keys on many workers](many-hot-keys.md), [running the peers fairly](peers.md) |
| **Commit and faults** | [the commit](commit.md), [requests that arrive late](unknown-outcomes.md), [surviving faults](surviving-faults.md), [broken links and slow machines](broken-links.md), [coordinators that catch up](cluster-catch-up.md), [starting executors](cluster-startup.md), [four late bugs](late-bugs.md) |
| **Other front doors** | [a night of jobs](night.md), [Spark SQL](spark-sql.md), [progress and metrics](progress.md), [what its users assume](what-spark-users-assume.md), [partitions](partitioned-writes.md), [appends, and what readers see](appends-and-readers.md), [Iceberg tables](iceberg.md), [other people's tables](other-tables.md) |
| **Evidence** | [verifying a result](verify.md), [and on hundreds of workers](verify-on-workers.md), [breaking it on purpose](breaking-it.md), [the fault harness](fault-harness.md), [statements under faults](statements-under-faults.md), [hostile inputs](hostile-inputs.md) |
