# Routing in two passes on thousands of cores

**Decision.** Where a core would have over 4,096 shuffle blocks of under 32 KB, the input is first divided into a few ranges of the key hash. Each worker
then routes its own rows of one range in one mapper, so a bucket has one block for each worker.

## The problem

A shuffle has a block for each mapper and bucket, and both grow with the cores. [We had charged 1 ms a block](scale.md), but over loopback one cost 0.02 ms, so we measured it
first. `--conf spark.evenjoin.cores=N` plans for more cores than there are. These are single runs of `uniform` 40 on 32 machines of four cores, with encryption:

| planned cores | blocks fetched | join stage, seconds | whole job |
| --- | --- | --- | --- |
| 128 | 0.25 million | 24.2, 24.2 | 41.5, 42.4 |
| 1,024 | 4.1 million | 38.9 | 57.9 |
| 1,056 | 4.3 million | 39.8 | 59.5 |
| **1,056, in two passes** | 0.07 million | 20.9 | **43.3**, of which the second pass 3.6 |

**A block costs 0.5 ms of a core**, although a request holds many. On 400 machines of 32 cores that would be 25 s of every core. At the real 128 cores,
a quarter of the blocks gained nothing, so smaller clusters keep one pass.

## Options

Only the last was built.

| | why not, or why |
| --- | --- |
| Fetch neighbouring buckets as one range | It divides the blocks by a constant. They still grow with the cores. |
| Spark's push-based shuffle | It needs YARN, and no encryption of local files. |
| Copy the frames of a worker's mappers into one block | Frames stay tiny, and every mapper still reports every bucket to the driver. |
| Defer all buckets of round 1 to round 2 | Hot keys keep their many blocks, products and cold rows end in different files, and the budgets lose a round. |
| **A round 0 that drops nothing and knows no hot key** | Round 1 is as before, but for the source of its rows. It needed no change in the planner or the kernels. |

`ManyCoresTest` runs the driver's side for 40 billion x 12 billion cold rows. The driver handles one count for each block, so its work falls in the same way.

| | a core's blocks in one pass | in two | and local ones | a core's requests | the driver holds |
| --- | --- | --- | --- | --- | --- |
| 400 machines of 32 cores | 51,200 | 800 | 128 | 800 | 90 MB |
| 1,000 machines of 16 cores | 64,000 | 2,000 | 64 | 2,000 | 78 MB |

A task's request for a bucket goes to each machine once, over connections that its executor shares: one to each machine. The driver's memory is our own counts, and not Spark's map statuses.

## What is left

It has not run on a real cluster of that size. It is not used for a join that feeds Spark's operators, whose plan may not depend on where mappers ran, nor under a remote shuffle service.
Both passes' files stay on disk until the job ends. [A later decision](host-shuffle.md) merges by host, also for such joins.
