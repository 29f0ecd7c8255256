# Storing a side once, in place of the audit of its lineage

**Decision.** The audit stays, and no spool was built. In a trial by hand, a stored side won clearly only where a query uses the side twice, and it could replace little of the audit.

## The problem

A side that Spark computes is copied into a shuffle, which a lost executor takes with it. If the side may come out differently, about 1,300 lines check that no result mixes two computations.
The proposal was to write such a side to shared storage once, seal the list of its files, let every use and rerun read those, and delete the checks.

## The trial

Two statements stood in for the spool. The first wrote the side with evenjoin's writer and commit, by way of an anti join with one row that matches nothing. The second joined those files with evenjoin's reader.
That is the path that the rows of a spool would take, but for one more commit and one more plan. The disk was local, so the spool paid for no replication.

The side has 3 million rows of 7 columns, a tenth of them on one key, and the other table 500,000. These are CPU seconds of warm writes, in turn, under `local[4]` on a busy machine.

| the side | today | spooled |
| --- | --- | --- |
| gets a `uuid()` | 9.1, 7.5, 9.7 | 8.7, 11.9, 10.5 |
| is deduplicated by `row_number` | 14.6, 14.1, 13.8 | 14.8, 13.0, 14.9 |
| the same, and only 2% of it has a partner | 12.8, 11.8, 11.8 | 10.2, 12.1, 11.8 |
| the same, used by both of those joins | 25.0, 25.8, 27.1 | **18.3, 17.6, 20.1** |

A side that is used twice today goes through Spark's shuffle for the sharing, and then each join sorts and copies it. The spool replaces all three.

Next, one of three executors was killed as the join's stage began, with a third of the rows. These are wall seconds. The machine's load rose from round to round, so compare only within a round.
All 16 results had the same count and checksum as without a kill.

| the deduplicated side | today | spooled |
| --- | --- | --- |
| comes out the same again | 13.6, 16.1, 25.1 | 10.4, 16.5, 22.1 |
| has a random column, drawn under its shuffle | 17.0, 19.6, 28.0 | 13.4, 28.0, 34.5 |

**A wrong guess** was that the spool would win clearly here, since it need not compute the side again. At this size any gain was within the noise.
It should win where the join takes far longer than its side, the side really differs, and the loss comes late or again and again, because today's write then starts over. That was not measured.

## What a spool could not delete

This comes from reading.

| part | why it stays |
| --- | --- |
| `StaleShuffles`, `LateDuplicates`, `IndeterminateShuffles` | A shuffle under the side can be lost while the spool is written. `SparkRowsProducer` already needs the same checks for every write of Spark's rows. |
| `StaleBroadcasts`, `AgelessLineage`, `RddLeaves` and the classes for caches | Likewise for a broadcast, a cache or an RDD under the spool. Without them such joins would have to stay Spark's. |
| `SideCopy`, `SharedSideExec`, `SideReruns`, `MapChecksums` | A `collect`, or a write to JDBC, has no shared folder. A use in Spark's broadcast or subquery does not read a join's spool either. |

Nor would it make two uses of a sum or a `first` agree. The optimizer has pruned those into different plans before any join has a side.
They have [their](sums-of-fixed-width.md) [own](ordered-fetches.md) [fixes](bug-new-two-uses-pick-other-rows.md).

## When to build it

As an addition for evenjoin's write, where one side feeds several of its joins. Expect about 30% less CPU there, less the cost of replication.
