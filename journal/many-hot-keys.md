# Many hot keys on many workers: bounding shuffle bytes and shuffle blocks

**Decision.** The planner keeps the bytes sent under 1.5 times those of a plain hash shuffle, unless an even load needs more. It
rations broadcasts and hot keys by the shuffle blocks that they cost. A bucket that defers keys keeps a local copy, so the next
round does not fetch it again.

## The problem

A job should send at most 1.5 times the bytes of a plain hash shuffle, and be no slower on 1,000 workers than on 400. But a
shuffle block costs both its sender and its receiver [a millisecond, whatever it holds](scale.md), and nothing counted the blocks
of each worker.

So a simulation now counts them. It runs the real planner on counts alone, through all rounds, with a sample that misses as much
as a real one. **Every figure here is from that simulation, unless it says otherwise.** [The workloads](../workloads/README.md)
have 2 billion rows a side (`lopsided` has 40 million on the right), on one-core workers. The buckets (shuffle partitions of cold
keys) alone cost each worker 3,200 blocks at 400 workers, and 4,000 at 1,000.

*Sent* is the bytes sent over those of a plain hash shuffle. The *load ratio* is the busiest worker's load over the average.

| | workers | sent | load ratio | blocks a worker | of the busiest worker | of the worst task | tasks | hot keys, by round |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `nightly` | 400 | 0.97 | 1.09 | 3,706 | 5,685 | 806 | 5,165 | 86, 3 |
| | 1,000 | 0.99 | 1.06 | 4,797 | 7,125 | 1,998 | 11,053 | 90, 59 |
| `three-percent`, packed | 400 | 0.97 | 1.14 | 3,192 | 3,990 | 798 | 2,000 | 1 |
| | 1,000 | 0.98 | 1.02 | 3,997 | 3,998 | 1,998 | 3,000 | 1 |
| `three-percent`, left join within a window of 1 s | 400 | 1.06 | 1.12 | 3,670 | 9,585 | 840 | 3,866 | 0, 1 |
| | 1,000 | 1.07 | 1.09 | 4,546 | 13,199 | 1,998 | 8,127 | 0, 1 |
| `lopsided` | 400 | 0.99 | 1.17 | 3,606 | 7,264 | 1,996 | 2,130 | 116 |
| | 1,000 | 0.99 | 1.09 | 4,569 | 6,963 | 2,481 | 3,350 | 210 |
| `mid-keys` | 400 | 1.15 | 1.05 | 8,403 | 14,354 | 2,917 | 9,476 | 922, 3,311 |
| | 1,000 | 1.28 | 1.06 | 11,414 | 17,183 | 2,617 | 21,807 | 1,646, 3,686 |
| the worst of seven sets of equally heavy keys | 400 | 1.19 | 1.25 | 6,529 | 7,594 | 1,200 | 7,961 | |
| | 1,000 | 1.23 | 1.35 | 8,791 | 15,986 | 2,001 | 16,106 | |

At 1,000 workers, the driver plans for 0.8 s on `nightly`, 4.2 s on `mid-keys` and 4.7 s under the window. That leaves out
placement, and taking in the map tasks' reports. All five workloads plan within a heap of 1.5 GB, and keep at most 0.6 GB. A
task's description is at most 5 kB. A map task's report is 56 to 127 kB without the keys' labels, and 1.8 MB from each of the 60
tasks that partition by range. The sampling tasks' reports, of up to 1,024 keys each, are not simulated.

## Four problems that the simulation found

| what we found | before | after |
| --- | --- | --- |
| **A broadcast made a hot spot.** A sorted table has all the partners on one worker. It got a request for each hot key from each worker that had rows of the key. | `lopsided` at 1,000: one worker served 213,576 blocks | 6,963 |
| **A second round fetched its buckets again.** With thousands of products too rare for a sample, that is every bucket. | `mid-keys` at 400 sent 1.82 | 1.17 † |
| **A narrow time window got a full grid.** Tiles were allowed to read half a row for each pair, and a 1 s window has 42 billion pairs. | sent 4.81 at 400; at 1,000 we stopped the planner after two minutes | 1.06, 1.07 |
| **Keys were hot that need not be.** 4,000 products of 8,000 x 8,000 made 2,000 hot keys, in blocks of eight rows. | 12,549 blocks a worker at 1,000 | 7,732 |

† In both figures, rows that stay in place are counted as sent.

### Broadcasts

The old rule compared bytes, and counted a block as 1 kB. Counting it as 64 kB does not help: broadcasting and not broadcasting
fetch as many blocks, and the harm is in who serves them. By time alone, a broadcast on 1,000 workers almost never pays, because a
second of the one server's time saves each worker only a few megabytes. So a round has a budget of 2,048 requests for broadcasts,
heaviest key first. That is 2 keys at 1,000 workers, 66 at 32, and all of them on one worker.

### The second round

We rejected three options without building them.

- *A bucket joins heavy keys itself, up to an allowance.* With twice the mean, at most half the buckets would be fetched again.
  That is 1.5 times the bytes at a load ratio of 2, so both bounds would hold with nothing to spare.
- *The sampling stage finds such keys.* That needs a shuffle of the samples, and each key then costs 2,000 blocks.
- *Keep only the heavy keys' rows.* A rerun's frames would then depend on whether it read those rows or fetched the bucket.

**We keep the whole bucket on the disk of the worker that deferred keys.** The copy has exactly the frames that a fetch would
bring, so losing it costs only that fetch. What is still sent twice is the buckets that placement moves to another worker, to even
the load. A bucket that does not fit in memory keeps no copy.

### The time window

A tile of *p* pairs that all match reads 2 sqrt(*p*) rows, and tiles may now read four times that. The key is then [partitioned by
range](band-join.md). Done directly, that would have made 1,000 workers x 4,096 sub-partitions x 2 sides, or 8 million blocks of
15 rows. So 60 map tasks gather the key first. That sends it once more, and each of them then serves 9,000 blocks, which is the
worst hot spot that is left.

### Which keys are hot

A key that a bucket defers to the second round lies in one map task, and costs a few blocks instead of 2,000. So the keys that are
hot only by their pairs share a budget of half a million blocks, and the rest wait for the second round.

Where heavy keys are so many that hashing evens them out, none is deferred. The driver can tell at no cost, since the covariance
of the buckets' left and right sizes gives their pairs. 300,000 keys of 1,000 x 1,000 had all been deferred, and now take one
round.

## Where the bound on bytes conflicts with the bound on load

Take *N* input rows, *W* workers, and one key with *P* pairs. A worker that emits *p* of the pairs must receive 2 sqrt(*p*) rows.
If no worker has over twice the average load, the best case is *p* = 2*P*/*W* on *W*/2 workers. So **sqrt(2*WP*) rows must be
sent,** by any method. That passes *N*/2 at about *P* = *N*²/8*W*. Writing all 3.6e15 rows of `three-percent` on 1,000 workers
needs 2.7 billion rows sent, and so at least 1.64 times the bytes of a plain shuffle. There we keep the load bound and break the
other. `--packed` meets both.

*T* tiles send 2 sqrt(*TP*) rows, however many equal keys share the pairs. So our eight tiles a core keep the bound on bytes up to
about *N*²/160*W* pairs, which is 1e14 rows here. Beyond that, tiles grow to 3/8 or 5/8 of a core's share, if that keeps the
bound, which it does up to 5e14. From there to 2e15 the bound could be kept, at a load ratio near 2, and we miss it. We first
tried tiles of half a share. A few more than two of those for each worker gave a load ratio of 1.43, against 1.11 now.

## Real runs, with all workers on one machine

On eight workers, with verified results: `mid-keys` at scale 0.25, with 5 million right rows and a sample made to miss the hot
keys, sent 1.17. A variant with 4,400 frequent keys, of which 1,434 became hot, sent 0.90. It sent 0.94 when an executor was
killed and its bucket copies were lost.

`lopsided` at scale 0.25 had taken 62 s on 32 machines. We ran it on 32 workers of one idle 32-core machine. Seconds for each run:

| | hot keys | `lopsided` | `uniform` 0.25 | |
| --- | --- | --- | --- | --- |
| before, `565b825` | 1,024 | 30.0, 24.9 | 15.5, 20.0, 19.8 | its first run met our time limit before `lopsided` ended |
| after, `c516844` | 77 | 20.1, 16.4, 19.8 | 15.0, 14.8, 14.2 | |

The old plan's 32,000 requests to one worker would explain 32 of the 39 s that it lost on separate machines, where it has not been
timed since. Most of the gain here must come from [calling fewer keys hot on
suspicion](hot-key-detection.md#what-a-sample-cannot-see). It is still slower than `uniform`, and we do not know why.

On one worker, eight workloads have the same hot keys, tasks and shuffled bytes as before.

## What is left

- `nightly` takes a second round for a few keys that the sample underrates. Calling eight times as many keys hot on suspicion
  might avoid it, at 1,000 more blocks a worker. We have not tried it.
- Thousands of keys that are hot by their rows still cost a block from each map task. At 1,000 workers, a worker can then fetch
  three times the buckets' blocks. With 7,000 keys just over the threshold, the limit on hot keys leaves 5,000 in buckets, and the
  load ratio is 1.35.
