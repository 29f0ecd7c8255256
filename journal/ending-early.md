# Queries that end early

**Decision.** A join under `LIMIT`, `show()`, `isEmpty` or an uncorrelated `EXISTS` stays Spark's. A semi or anti join over a giant key is ours if it has a band. Under a general
condition it is ours only if Spark would shuffle it, and there are 16 cores or more.

## Limits

We sample and route both sides before the first row, and an outer join under a condition first tries all pairs of a split key. `LIMIT 20` took 25 s that way, and 2.5 s on stock Spark. No work of ours can
beat an operator that stops after 20 rows, so `TagLimitedPlans` marks such joins. It now also sees through typed and Python maps, `coalesce` and `observe`. A hint or the mode `always` still makes the join ours.

**A defect that the tags had.** Spark copies a plan before it optimizes it, but not its subqueries. After one `SELECT EXISTS (...)`, the view's table kept its tag, and **every later join of that view was left to Spark,**
however skewed. We noticed only because a benchmark of ours was exactly as fast as Spark. `CopySubquery` mends it.

## EXISTS

We had assumed that this was done, since the kernel stops at a row's first match. A key of 200,000 x 100,000 rows on four cores showed otherwise. CPU seconds, on a busy machine:

| the condition | stock Spark | ours, before | the cause | the remedy |
| --- | --- | --- | --- | --- |
| `r.t <= l.t` | 1.3 to 2.4 | 10 to 12 | The key was cut into far too many ranges, for pairs that are never visited, and each left chunk met all earlier right ones. | Ranges go by rows alone. Only the block with the least `r.t` is fetched. |
| true for one pair in 8 | 2.3 to 3.2 | 2.3 to 4.7 | | |
| true for one pair in 4,096 | 5.3 to 7.1 | 76 | The pairs were tested one by one, in order to go on after an error. | `LoopUntilError` uses the generated loop until there is one. |
| | | | Each of a row's tiles looks for a match anew. | see below |

The last cause stays. With c cores, a key has about 2 x sqrt(c) right chunks, so we make that many times Spark's tries, on c cores where its shuffled join has one. That is a loss on few cores, and on any number if Spark
broadcasts the join and so uses them all.

| | why not, or why |
| --- | --- |
| Keep the right side of the key in one chunk | Every worker would receive all of it, which breaks the bound on load. |
| Run the columns of tiles in turn, on the rows that are still unmatched | A stage for each column, and a second way to schedule a join. |
| Estimate from the sample how soon rows match | The sample keeps only hashes of keys, and Spark's shuffle not even those. |
| **Leave those cases to Spark** | Chosen. The 16 cores come from this count, and are not tuned. A `NOT EXISTS` that seldom matches loses by it, and needs the hint. |

## Afterwards

`harness/run queries first_rows --scale 0.25 --cores 4 --repeats 4` on `a1b1836b`, over a key of 150,000 x 45,000 rows. Medians in seconds; all rows were equal. Only the third query is ours, so the other ratios are noise.

| | stock Spark | with the jar |
| --- | --- | --- |
| `LIMIT 20` under a general condition | 1.52 | 1.24 |
| `NOT EXISTS` over the whole join, as `isEmpty` asks | 3.13 | 2.85 |
| `EXISTS` an earlier impression | 4.14 | **1.97** |
| `EXISTS`, true for one pair in 8 | 3.70 | 3.52 |
| `EXISTS`, true for one pair in 4,096 | 6.45 | 6.61 |

On 32 cores all three kinds of `EXISTS` are ours. With seed 246629 and two runs each, all rows were equal:

| | stock Spark | with the jar |
| --- | --- | --- |
| `LIMIT 20` under a general condition | 0.98 | 1.26 |
| `NOT EXISTS` over the whole join | 1.56 | 1.65 |
| `EXISTS` an earlier impression | 1.87 | **1.17** |
| `EXISTS`, true for one pair in 8 | 1.81 | **1.29** |
| `EXISTS`, true for one pair in 4,096 | 5.01 | **2.12** |

The first two stay Spark's, and two runs of a second do not tell a loss from noise. So they ran 15 times more, in turns, on four cores of a busy machine (seed 883873): each took 1.02 times as long with the jar.
