# Sides that are computed again

**Decision.** A side whose rows come in no fixed order is sorted by content within each partition, so every rerun routes as the first
run did. If the rows themselves may differ, our write starts over when they do, and a join that feeds other operators stays Spark's.

## The problem

A hot key's rows are assigned to sub-partitions by their position, and after a shuffle a row's position depends on which block
arrived first. Version 0.1 noticed when a rerun differed, and failed. Under `INSERT OVERWRITE` of a join of two `SELECT DISTINCT`
sides, one lost executor thus failed a query that stock Spark finishes, after Spark had deleted the old partition. For cold keys
it compared only the keys, so a rerun with other values, such as new ids, passed. A test that kills executors shows the first on
0.1, also for an aggregate whose cached partial aggregates are lost.

These are two problems: the same rows in another order, and other rows.

## The same rows in another order

| | why not, or why |
| --- | --- |
| Route a hot row by the hash of its content | Identical rows must spread too. And under a condition, a row is known to its tiles by its position. |
| Declare the RDD indeterminate | Spark then fails any write that has finished a task, whether or not anything differs. |
| Sort only the hot rows | A key that proves hot in its bucket would need a second sort, and we a sorter of our own. |
| **Sort each partition with Spark's sorter** | Chosen. It is what Spark does before a round-robin repartition: 50 lines, and it spills and encrypts. |

The sort is a radix sort on a seeded hash of the row's bytes. Stock Spark's sort-merge join sorts both sides too. Files are never sorted.
With two `SELECT DISTINCT` sides, the query took [about 5% longer](mechanisms.md) than on 0.1, which is within the noise.
A map task now has one kind of checksum, over every byte and position.

## Other rows

`first`, `row_number`, a sum of doubles and a limit depend on the order of *their* input, so our sort comes too late. Our write owns all
its tasks, and starts over. But when the join feeds Spark's operators, some tiles' rows have reached them before the loss.

| | why not, or why |
| --- | --- |
| Let Spark roll the consumers back, and plan anew | Spark rolls back only stages of running jobs. A cached join, or `toLocalIterator`, would mix two plans, and lose or double rows silently. |
| Identify a row by the columns that cannot differ | Rows that tie in those may swap. It needs a second checksum, and still fails for a limit or a random filter. |
| Cut such a side only between map tasks, as Spark's skew join does | No later rounds, no conditions and no bands for it: a second join path. |
| Keep two copies of the routed side | It survives one loss, and a cluster may shrink to one. |
| **Leave the join to Spark, and say why in the plan** | Chosen. |

**One exception: sums of doubles.** At first they too left the join to Spark. An audit showed that this took our own reports away
from us, since their sides are pre-aggregated with such sums. But where a side is an aggregate that outputs all its groups, the
groups tell its rows apart. We then sort by the other columns and compare only row counts, and a rerun's sums may differ in their
last bits, as they do on Spark 4.1. Our write still compares every byte.

The rest is a real loss: on a cluster, a deduplicated side that feeds an aggregate no longer gets our protection from skew unless it has the hint
`EVENJOIN`. It shrinks as more writes become ours. One process loses no executor, so there we take such joins as before.
The planner has a list of what is known to be safe, and assumes that anything else may differ.

A random UDF that is not declared as such, or a database that changes, cannot be seen in the plan. Then a lost executor ends in `NOT_REPEATABLE`.
Spark 4.1 would mix the two computations, and Spark 4.3 would roll back or fail.
