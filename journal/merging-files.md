# A number of files without a shuffle

**Decision.** A last `coalesce`, or a repartition or `REBALANCE` by partition columns, is no operator. The join writes as usual, and a stage concatenates the row groups of its files before the commit.
The setting is `spark.evenjoin.mergeFiles`.

## The problem

Users add these operators to get few files. Under [a write of Spark's rows](any-plan-under-the-write.md), `repartition("day")` expanded each tile, shuffled 379 MiB and encoded the rows one by one.
That was 14.8 of the statement's 19.3 CPU seconds. `coalesce(2)` leaves the whole join to two cores.

## Options

| option | verdict |
| --- | --- |
| Spark's own operator under evenjoin's writer | Built. It remains for all other layouts, and for object stores and table formats, whose files cannot be read back before the commit. |
| Pack the join into `n` tasks. | Not built. It idles the other cores, breaks the bound on the load, and does nothing for a repartition. |
| Concatenate files. | Chosen. |
| The same for `repartition(n, key)`, with a hidden partition column of Spark's hash | Not built. Each task would add a tiny row group to each of the `n` files. |
| The same for `repartition(n)` | Not built. Whole files cannot give `n` files of equal rows. |

A merged file keeps the row groups of all the tasks. So it is used only up to 4,096 cores times columns, which keeps a footer near the writer's own limit of 20,000 column chunks. The staging folder holds the result twice for a moment.

## The gain

These are the CPU seconds of single runs on Spark 4.1, for 8 million result rows. The machine was overloaded, so wall times say little.

| | Spark | its operator under evenjoin's writer | merged files | files |
| --- | --- | --- | --- | --- |
| `repartition("day")` | 53 | 27 | 19, as the first statement of its kind in the JVM | 31 in each |
| `coalesce(2)` | 32 | not run | 6 | 2 in each |

The merged files were 8% and 11% larger than Spark's.

## `ORDER BY` still joins twice

Spark samples the rows for the bounds of its ranges, which runs the join's last stage once more, but not its scan or its shuffle. That was 3.4 of 27.3 CPU seconds. Storing the rows for the sample would cost more:
the stage that joins and shuffles them took 10.1. Sampling a side instead needs bounds that Spark's exchange does not accept from outside. So nothing was changed.
