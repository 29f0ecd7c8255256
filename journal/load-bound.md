# The load bound for any input

**Decision.** A task finds out what it would emit before it emits it, and hands back what is over its budget: a bucket to the next round,
a tile to several tasks. A bucket whose input is too heavy is hashed anew. Every size that the plan uses, from the scan's splits to
placement, is in bytes as well as rows, and a job reports both ratios.

## The problem

0.1 kept a worker under twice the average only on the skews that its tests drew: heavy keys, with rows all alike. Three kinds of input
broke it. These runs are on eight one-core workers on one busy machine, one run each. A cell has the ratio in rows, then in bytes;
0.1 did not report the second, so it is worked out from its workers' counts.

| | 0.1 | now |
| --- | --- | --- |
| one file of a result joined with itself, under the same seed | 2.80, 3.00 | 1.07, 1.06 |
| 400 keys of 2,000 rows a side under `abs(left.t - right.t) <= 5`; one has equal times | 3.35, 4.51 | 1.08, 1.11 |
| the same under two `BETWEEN`s, of which the second selects | 3.69, 4.89 | 1.11, 1.14 |
| 2,500 equal times in a key of a million rows a side | 1.09, 1.07 | 1.04, 1.03 |
| 2 million unique keys; the first 2% of the left rows are 6.4 KB wide | 1.18, 2.95 | 1.10, 1.28 |
| the same, all in one row group | | 1.10, 1.09 |
| one key of 200 rows of 1 MB among them | | 1.08, 1.06 |
| one row of 100 KB with 10,000 partners, under a band | | 1.10, 1.13 |

## Output that counts cannot predict

A task must stop at a point that the next round's mappers can find again, with other memory.

| option | why not |
| --- | --- |
| Stop after so many pairs, and defer the rest with the matches so far | The order of the pairs depends on how memory slices both sides, and a bucket's rows have no identity. |
| Throw the output away when it passes the budget | Simple and exact. But where all tasks emit much, all waste a budget's worth of writing. |
| Count every pair first | Evaluates the condition twice. |
| **Estimate first, and decide before anything is emitted** | Chosen. |

Without a condition the keys' counts give the output exactly. With one, the task tries a random sample of the candidates, so
thin that 32 pairs pass of an output as large as the budget. A key or tile is then joined whole or not touched, so padding keeps its one
owner, and the decision is a few numbers that the replay gets as facts.

- **A key** over a sixteenth of a core's load is deferred to the next round, as before; but the threshold is now on what it emits,
  against the load that the job is sure to have. It used to be on candidate pairs, which a condition inflates by thousands.
- **A bucket** that would emit half a core's load stops. It joins its keys in the order of a hash, and every division for memory
  or cache is a range of that order, so one number says where. The next round has buckets for the rest, under another hash.
- **A tile** of a hot key emits nothing and reports its estimate. It is then cut into *shares* of a Latin square, which divide
  every row's partners evenly. A grid would cut the pairs of one wide row only by the square root. Each share fetches the whole
  tile again, which needs no routing; a tile is not cut into shares that would emit less than they read.

Rounds are bounded: buckets have no output budget from round 3, and are not hashed anew from round 4.

The search for heavy keys in a bucket and the estimate of the buckets' pairs stay, though we had hoped to replace them. Only a key
that is known by its hash can get tiles, and only the buckets' covariance tells a job whose buckets all emit 15 times their input
from one where a single bucket does. Under a condition nothing tells that. So a conditional join whose cold keys emit over about
eight times their rows now takes a second round; we have not timed it.

## Heavy buckets

A random seed makes these unlikely, but a seed can be fixed, and one key of a few very wide rows is invisible to a profile that reads only keys.
The driver has exact counts, so no task fetches a bucket above half a core's share: its shuffle blocks are routed again where they lie. If that
leaves it heavy, a majority vote among each bucket's bytes names the key. The first round does not vote, as that would slow every row.

## Wide rows in the scan

Each step was forced by a file that the one before had missed. The figures are ratios in bytes.

| what the splits are sized by | first 2% wide | all in one row group | first 0.2%, ten times as wide |
| --- | --- | --- | --- |
| rows | 2.95 | | |
| the footers' sizes of row groups | 1.36 | 2.20 | 2.25 |
| the pages of a column chunk larger than a core's share | 1.28 | 2.20 | 2.24 |
| the rows of such a chunk, if its dictionary has long values | | 1.09 | 1.14 |

**Wrong guess.** We expected pages to settle it. But DuckDB had put the 40,000 distinct wide values in a dictionary, so its pages held
only numbers, and the footer suggested 12.8 GB for 256 MB. Such a chunk is now decoded, [by the workers if there are many](bug-r09-one-scan-task-has-most-of-a-side.md). Pages still serve
the files of parquet-java, which a test holds.

## The search

A randomised test builds tables from a few clumps of like keys (aimed at one bucket or not, with bursts, crowds and wide rows), and climbs
towards a higher ratio on the simulated cluster, with one worker fast or slow.

    mvn test -pl core -Dtest='WorstLoadTest#hill*' -Dcases=1000 -Dsteps=15      16,000 joins

| it found | ratio | mended by |
| --- | --- | --- |
| wide rows at one end of a hot key all went to few workers | 2.83 | placement evens out both measures, and makes up for earlier stages |
| a band's tile that was expected to be heavy was never cut | 2.33 | no budget is above twice a task's load |
| tasks that cut a key again, or pad it, were sized by rows | 2.68 | by bytes too |
| a fast worker took the tasks whose output was real, while the others' was a guess (found by the test of the load bound) | 2.003 | the cap also holds for the certain part of the load |

After those, the 16,000 joins have a highest ratio of 1.75, and the median climb ends at 1.29. Another 6,400, from seeds that
had no part in the mending, reach 1.82.

`uniform`, `nightly`, `attribution` and `lopsided` at scale 0.15, planned for eight cores, have the same stages as in 0.1.

A later search, on eight one-core workers only, made 10,752 joins from the seeds 1,000,000 to 1,000,671. Its median climb ends at 1.31, and
**one climb broke the bound, at 2.28** (seed 1000004).

The join has a band, eight hot keys with a burst, and a worker 1,000 times as fast as the others. A band's tile has its output estimated from
samples; here tiles emit from 0.4 to 1.9 times the estimate, and stay within their budgets. `LoadCap` took the estimates as certain,
so the fast worker filled its cap of 1.6 with tiles that were underestimated. The output of a task that is taken over now counts twice, and that
climb ends at 1.59.

**Two climbs broke the bound, in bytes,** and [are mended since](counted-load.md#the-two-seeds-that-broke-the-bound). They were the only ones above 1.9 among 1,000 more, on 3 to 32 workers (16,000 joins, median 1.30):

    mvn test -pl core -Dtest='WorstLoadTest#hill*' -DfirstSeed=1000000 -Dcases=1000 -Dsteps=15

| seed | rows, bytes | the join | with a cap of 1.4 for urgent tasks |
| --- | --- | --- | --- |
| 1000468 | 1.33, **2.21** | a condition and wide rows, on three workers of which one hardly moves | under 1.9 |
| 1000725 | 1.20, **2.56** | a window, on 32 equal workers; two keys have 2,671 left rows, of which 2% are 6.8 KB wide, and one right row | 2.57 |

So the first is a matter of the cap, which we have not lowered because its cost under slow workers is not measured. The second is not. The profile
misses every key in both. We had not found the second one's cause, and neither has run on real workers.

### On real workers

We wrote that search's four worst cases, and four of the test's fixed attacks, as Parquet. Each ran once from the command line, on eight
one-core workers on one busy machine, and `verify` confirmed each result. A cell has the ratio in rows, then in bytes.

| case | one fast worker | scaled by | simulated | real |
| --- | --- | --- | --- | --- |
| seed 1000004: overlapping intervals, hot keys with a burst | yes | 27 | **2.14, 2.28** | 1.21, 1.18 |
| seed 1000415: no condition, wide rows with many partners | yes | 35 | 1.48, 1.96 | 1.49, 1.42 |
| seed 1000639: a window, keys in one bucket whose times are all equal | yes | 25 | 1.74, 1.92 | 1.25, 1.20 |
| seed 1000263: overlapping intervals, hot keys and some wide rows | yes | 27 | 1.58, 1.80 | 1.44, 1.43 |
| wide rows at the start of a hot key | no | 15 | 1.09, 1.12 | 1.29, 1.21 |
| a burst inside a hot key | no | 8 | 1.06, 1.07 | 1.13, 1.14 |
| wide rows that a window cuts again and pads | no | 23 | 1.20, 1.14 | 1.07, 1.23 |
| a fast worker and much unforeseen output | yes | 6 | 1.53, 1.52 | 1.37, 1.36 |

Every worker had over 190,000 rows of load. Keys that were aimed at one bucket were aimed again, with the real hash under
`spark.evenjoin.seed=7`. The real runs are milder than the simulated ones in three ways, so they do not show that 2.28 cannot happen:

- The fast worker was about five times as fast: the other seven executors were stopped for 0.4 s of every 0.5 s. The simulation also treats every task as urgent.
- Scaling multiplied a set's keys, or if it had fewer than 64, the rows of its larger side. That changes the tiles and the samples.
- In the seeds 1000415 and 1000639 the simulated profile misses every key. The real one was left as it is.

## What is left

- A task cannot be smaller than a row.
- A side that Spark scans for us keeps Spark's partitions. Later stages give a worker that scanned much less to do, but cannot undo it.
- The tasks in which Spark's operators read a join [are placed by Spark](bug-r10-no-budgets-under-sparks-operators.md).

In each of these cases a job that ends above 2 says so.
