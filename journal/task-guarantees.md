# What every task guarantees: counted pairs, a quick stop, encrypted spills, charged memory

**Decision.** Each task accounts for every pair of its rows before it ends. It looks for a kill in every loop that yields nothing.
It writes to an executor's disk through one class, which uses Spark's cipher. It reserves its least memory first, and keeps it.

## Pairs

Version 0.1 compared the rows in the files with the rows that the kernel said it had emitted. A kernel that dropped an output batch
would have agreed with itself. An inner join has no padding to count either, so it could have lost a whole part of a bucket.

| option | |
| --- | --- |
| The driver multiplies the map tasks' counts | It has them only for hot keys, and by hash. Two keys that share a hash would fail a correct job. |
| Tasks report group products to the driver's row accounting | It would miss tiles that Spark runs again for a lazy result, which report to nobody. |
| **Each task checks itself** | Chosen. It costs one pass over the groups. |

The chain is now: rows routed = rows received = rows joined or deferred; left x right = different keys + rejected + emitted; and
emitted = the rows in the files, or in a partial aggregate's groups. One test drops and doubles each output batch in turn, and another does so
in front of the writer. Counting cannot see a wrong decision of a condition. A semi or anti join emits no pairs, so only its rows are counted.

## Stopping

Spark kills a task by setting a flag, and we looked at it between output batches. But partitioning a bucket again, or a semi join
of slice after slice, yields no output; and one tile is one output batch, of any number of row groups. A thread is interrupted
only on request, and a loop that does no I/O does not notice. Now the flag is read for each frame, each list of pairs, each
window, each call of a condition, each row handed to Spark and each row group. What cannot be stopped is grouping one slice, or
sorting one key in it, and a task's memory bounds both.

Two cases that we suspected were already quick. In one run each on a busy machine, a cancelled write of a giant tile stopped after 0.7 s in 0.1 and
0.8 s now, and a semi join whose condition rejects every pair after 0.3 s and 0.4 s.

## Spill files

With `spark.io.encryption.enabled`, all our spill files held readable rows, and none of Spark's. Shuffle blocks and cached blocks were never
affected, since Spark writes them. Spark's cipher streams cannot seek, and we read records back in any order. So each record is a stream of
its own, with a fresh initialisation vector: 16 bytes more for a frame. The speed of encrypted spills has not been measured.

## Memory

| buffer | 0.1 | now |
| --- | --- | --- |
| the join's working memory | took 4 MB even if none was granted | reserves them before the sink and the operators above, and keeps them to the task's end |
| the writer | took 24 MB even if none was granted | shrinks to 6 MB, and always asks for those |
| the scan's pages and dictionaries | not charged | charged as they grow |
| partial aggregates, when read back | not charged | charged as they grow |
| [computed columns and lookups](projection.md#memory) | there were none | ask for up to half of the writer's part, and shrink to what is granted |

Running on whatever is granted looked simpler than a minimum. But Spark's hash aggregate cannot be made to spill, so above our join it can
take everything between two tiles, and with no memory a spilling bucket makes frames of one row, whose headers outweigh their rows.

The scan, the shuffle writer and the smallest writer cannot shrink: a page has its size, and a map task's frames must be the same in every attempt.
They ask for their memory, which makes Spark spill and evict; if it still has too little, they go on, as Spark's own Parquet reader and writer do
without asking. The scan has since learnt [to wait](waiting-for-memory.md). The map of a task's partition folders is not charged.
