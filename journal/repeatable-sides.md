# Sides that are computed again

**Decision.** A side whose rows come in no fixed order is sorted by content within each partition, so every rerun routes as the first
run did. Every byte of a rerun is compared with the first run, whatever the plan says. If they differ, our write starts over, and a join
that feeds other operators fails. Within one application, such a join also gives its rows in the same order each time.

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

The sort is a radix sort on a seeded hash of the row's bytes. Stock Spark's sort-merge join sorts both sides too. Files are never sorted, nor is the output of our own join or of a sort aggregate.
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
| Leave the join to Spark if its plan says that a side may differ | Built, and removed; see below. |
| **Take the join, compare the rerun, and fail if it really differs** | Chosen. Most deduplications give the same rows again. |

### What failed: a list of safe operators

`ca96c7b` had a list of the operators and functions that repeat their rows, and left other sides to Spark. On a cluster that refused 8 of 13 everyday
shapes, among them every deduplication, which then ran 3.5 to 5 times slower. A laptop took them, so no trial showed it.

It also lost rows. To keep reports whose sides have a sum of doubles, we sorted such a side by its other columns and compared only its row counts.
But the list was wrong about those other columns: an average of big integers is a sum of doubles too, and a group under `UTF8_LCASE` is spelled as its first row is.
The rerun was sorted differently, the counts still agreed, and one lost executor lost and doubled up to 24,000 rows. **The wrong guess** was that a judgement
about a plan could stand in for a look at the data. The list is gone, and `RerunCheckTest` says what the checksum guarantees. Writing that test showed that two mappers
which swapped their rows also passed, so the checksum now covers the block's identity.

### Making a difference rarer

With the comparison alone, the fault harness killed executors under four joins of deduplicated sides with real ties that fed Spark's operators. Three ended
in `NOT_REPEATABLE`, where stock Spark finished all four exactly. That is allowed, but it is no good, so two things were added. Neither is trusted by any check.

**A mapper that differs during the first routing** costs only that routing, since no task has used its rows yet. One of the three failures was of this kind.

**The side is made to repeat,** where that does not change what users get:

| | why not, or why |
| --- | --- |
| Break the ties of all a side's sorts by its other columns | Everything would repeat. But stock Spark keeps the order of a file among ties, and on a laptop that of all files, and users count on that. |
| Read the side's shuffle in the order of its mappers | That is one of stock Spark's own orders, and mends every case short of a spill. It takes a request for each block, in every calm run. Not built. |
| Compare all columns but the sums of doubles | Rows that differ only in those could swap unnoticed, and a sum of a random UDF would be mixed. |
| **Order the map tasks' partial results by their content** | Chosen, in `OrderPartialResults`. On a cluster their order is chance anyway. It covers sums of doubles, `first`, `max_by` and `row_number() = 1`. |

Other window functions have no partial results, so `lag` over ties can still fail. So can an aggregate that spills at another row in its rerun.
With both additions, the same eight statements under the same faults all finished exactly.

### A side that Spark has already shuffled

Under `auto`, a side with a union is known to be skewed only once Spark has shuffled it, and Spark has by then combined its partial results in no order. In
[an audit](runs/audits-0.2.md#a-join-that-is-taken-after-sparks-shuffle), 7 of 14 such joins failed after a kill. `LostExecutorsTest` has four of the shapes, and all four failed.

| | why not, or why |
| --- | --- |
| Order the partial results under every shuffled join, in case we take it | It would change, and slow down, plans that stay Spark's. |
| Keep a second copy of Spark's shuffle | It survives one loss, and every calm run pays for it. |
| **Leave that shuffle unread, and run its map tasks' plan again in order** | Chosen. That reads the earlier shuffle in place of the later, and costs the side's last aggregate once more. Other sides are read from the shuffle as before. |
| **Let our write take such a join too** | Chosen as well. Adaptive execution plans the write again together with the join, and only our own rule had refused. It starts over for `lag`, and brings the tile writer and the commit. |

The second does not reach Iceberg and Delta, whose writes are planned once, outside adaptive execution.

## A query that is evaluated twice

pandas-on-Spark lines two evaluations of a query up by row number, and `sample` with a seed picks rows by position. With a new seed for each run,
`j.subtract(j.sample(0.8, 1))` had 80% of its rows in the sample. The seed was only the first of five things that moved rows:

| what differed between runs | now, for a join that hands rows to Spark |
| --- | --- |
| the seeds of the key's hash and of `RowOrder` | One for each application, and never shown. A write publishes its seed, so it still draws its own. |
| the profile of a side that comes out of a shuffle | It sees the sorted rows. |
| the chunks of a broadcast and of padding, which followed the workers that had the blocks | The plan ignores where mappers ran. Spark places these tasks anyway. |
| the order in a bucket that spills, which followed the arrival of blocks | The frames are put in order first, for one more pass over the disk. |
| how a task divides its rows, which follows the memory that it is granted | It asks only for the quarter of its share that Spark guarantees. |

With PySpark 4.3 and a million keys a side, both examples now come out right on our operator. If the two evaluations read different columns, as with
`m[["x"]]` in pandas-on-Spark, they are different queries, and were misaligned on stock Spark too (999,996 rows of a million).

The number of buckets and tiles, and the threshold for a skewed key, follow the cluster's cores. Under dynamic allocation those change in a calm application, which
we first meant to leave as a limit. But it would misalign rows with no error. So `ClusterSize` remembers the size at a join's first evaluation. One size for the whole application
would plan every later join for the two cores that it began with. The price is that the very same join, repeated on a grown cluster, may have fewer tasks than would be best.
