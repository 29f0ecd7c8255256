# The host as the unit of a large shuffle

**Decision.** A job with very many shuffle blocks routes in [two passes](two-pass-routing.md) and merges by host, also if it feeds Spark's operators.
Mappers and buckets are sized by bytes, the second pass is streamed, and a bucket keeps only the rows of the keys that it defers.
`spark.evenjoin.hostShuffle` selects this. The driver's counts are in primitive arrays, and hot keys are laid out in parallel, with or without it.

**Nothing here has run on a real cluster.** The figures come from `benchmarks/driver`: the real planner, counts and rounds, fed by mappers and tasks that
only count. It leaves out Spark's own cost for each task, and the time to receive and deserialise reports. Times are single runs on eight cores of a busy machine.

## The problem

The old rule chose two passes only for blocks under 32 kB. A job of 100 TB on 1,000 machines of 16 cores has blocks of 33 kB, so it got one pass, with 192,000 blocks a core and
86 GB of reports. With Zipf keys the driver held about 150 bytes for each mapper and hot key. On 400 machines of 32 cores, a heap of 8 GB never reached the join.

## Result

Key number *i* has 1%/*i* of the large side. Rows have 250 bytes, and a task has 2 GB.

| | live heap | the cluster waits | blocks a core | reports | adding them up |
| --- | --- | --- | --- | --- | --- |
| 100 TB, 1,000 x 32 cores, a write | 511 MB | 11 s | 6,601 | 11.8 GB | 5.3 s |
| the same under Spark's operators | 525 MB | 18 s | 6,601 | 11.8 GB | 5.4 s |
| 26 TB, 400 x 16 cores, a write | 170 MB | 4.2 s | 3,669 | 1.3 GB | 0.6 s |

The changes were measured only together. What each does by itself follows from counts:

| change | by itself |
| --- | --- |
| Two passes above 32 million blocks, or 2 million of hot keys | Blocks and reports follow hosts times buckets, and no longer mappers times buckets. |
| Grouping by host | Eight executors of four cores have as many blocks as one of 32, and not eight times as many. |
| `SubPartitionCounts` | 28 bytes for a hot block, not 150: about 140 MB for 4.9 million. |
| Buckets by bytes | 192,000 buckets that fit in a quarter of a task's memory, not 128,000 that spill. It costs 2,000 blocks a core, which is why the aim of 4,000 is missed. |
| `BucketWindow` | A mapper of the second pass has counts for only its own buckets. So an oversized bucket can still be fetched in parts. |
| `StreamedFetch` | The second pass neither holds nor spills its input. |
| `SingleBlockSpans` | The 9 million spans of the second pass share one array for each host. |

## Choices

**Why not raise the 32 kB to 256 kB.** That also gives the large job two passes, but it would write the shuffle twice for many jobs whose blocks cost less than that. A block
was measured to cost about as much as routing 50 kB. What breaks is the driver, so the rule now counts the driver's work.

**A join of fixed order** may not plan by where its mappers ran. It groups them by number, and only prefers one host for each group. A mapper that runs elsewhere costs
network bytes, and never another plan. Such a job's scan gives up the locality of its input.

**Map statuses.** Spark keeps an entry of about 55 bytes, on every executor, for each block above `spark.shuffle.accurateBlockThreshold`. At the command line's 2 MB, merged blocks of 3 MB made that 1.1 GB.
At Spark's default of 100 MB, a reader may have hundreds of large blocks in flight, since it takes each for an average one. `accurateBlockSkewedFactor` does not help: the median block of a
second pass is empty. So the threshold is 16 MB, and the driver ends a span once its exact counts show 16 MB that Spark may not know of. A reader has at most eight spans open.

**A missed key.** A bucket was kept for the next round only if it took under a fifth of a task's memory, and the planner aims at a quarter. Otherwise it was fetched again, which sent 1.97 times a hash
shuffle's bytes in a test with 100 missed keys. The first idea was to keep the deferred rows sorted by mapper and position. But a row has no position any more once its bucket has been partitioned.
`DeferredRows` sorts by content instead, which both the copy and a second fetch can do. The same test, on two executors of one machine, now sends 1.06 times. A bucket that runs out of its output budget, or defers over 64 MB, takes the old way, and so does a join of fixed order.

## What is left

- Reports still grow with hosts times buckets, and buckets grow with the bytes. They arrive while other mappers run.
- Under a band, each hot block also has a sample, which stays an object of 200 bytes or more, and padding lists every block of a shared side. That is not simulated.
- The two passes have about 200,000 tasks at 100 TB. Spark's rate of launching them is not measured.
- Sixty joins at once in one local application all committed in a heap of 8 GB. They had only 100,000 rows a side, so that says little of sixty large ones.
- Both passes' files stay on disk until the job ends.
