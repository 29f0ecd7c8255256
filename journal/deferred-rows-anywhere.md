# A second round that costs what it routes

**Decision.** The rows of the keys that a bucket defers are kept where any executor can fetch them. A mapper of the second round reads its whole bucket only if that copy is lost,
damaged or ten seconds late.

## The problem

In [the full-size job of 0.4](where-the-time-goes-0.4.md), the second round fetched 17.6 GB to route 0.1, and took 29 s with the commit. A smaller sample will miss more keys, so that round must be cheap.

We first suspected the limits of [the copy](host-shuffle.md), which must have under 64 MB and a sixteenth of a task's memory. But 0.1 GB in all is far below those. The copy could be read only on the executor that had made it,
and three things send its reader elsewhere:

- `Locality` leaves a task on its host only if the host's even part of the stage is at least half of the task. With 400 workers and fewer than 200 similar mappers, that is true of none.
- The command line sets `spark.locality.wait` to zero.
- An attempt ignored the copy unless it was its task's first, and one that the load cap has declined counts too.

That is from reading the code; we did not repeat the large run. The test of 0.3 had two workers and 32 buckets that nearly all deferred a key, so most mappers ran at home.

## The options

| option | verdict |
| --- | --- |
| Make the mapper wait for its executor. | Not built. A late or busy executor would hold the round up, and the load cap may forbid it. |
| Return the rows to the driver in the task's result. | Not built. The driver's memory would bound the missed keys of the whole job. |
| Have the bucket's task write a shuffle. | A task that writes the result cannot, which is why `MatchShuffle` has two more stages. |
| Store the copy as a block that the driver knows of, as `MatchStore` does. | Chosen. It costs a few calls to the driver for each bucket that defers a key. |

A paused executor would hold such a fetch for minutes, hence the ten seconds. Both ways give the same frames, since the rows are sorted by content.

## The measurement

`SecondRoundTest` joins 300,000 rows a side on three executors, with six keys of 1,000 x 1,000 rows that the profile lacks. Those rows are about 72 kB in the shuffle, and a bucket is about 117 kB.

| | buckets' bytes that `route 2` fetched | bytes sent, over those of a plain shuffle |
| --- | --- | --- |
| before, five runs | 235, 116, 235, 235 and 117 kB | 1.057, 1.029, 1.057, 1.057 and 1.033 |
| after, one run | 0 | 1.004 |

So even three workers missed one or two copies in six. The gain in time at full size is not measured.

## What is left

A bucket is still read whole if it has run out of its output budget, if its deferred keys are over the copy's limits, or if the join has a fixed order.
The round also still has two stages, each of which waits for its last task.
