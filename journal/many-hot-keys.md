# Many hot keys on many workers

**The problem.** A job should send at most 1.5 times the bytes of a plain hash shuffle, and be no slower on 1,000 workers than on
400. But a parcel costs both of its ends a millisecond, whatever it holds ([scale](scale.md)), and nothing counted parcels by worker.

So `FullScaleTest` now does. It runs the real planner on counts alone, with a profile as blind as a real sample, through all rounds.
**Every figure here is from that simulation, unless it says otherwise:** 2 billion rows a side (`lopsided` has 40 million on the right),
on one-core workers. The buckets alone cost each worker 3,200 parcels at 400, and 4,000 at 1,000.

| | workers | sent | load ratio | parcels a worker | busiest worker | worst task | tasks | hot keys, by round |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `nightly` | 400 | 0.97 | 1.09 | 3,706 | 5,685 | 806 | 5,165 | 86, 3 |
| | 1,000 | 0.99 | 1.06 | 4,797 | 7,125 | 1,998 | 11,053 | 90, 59 |
| `three-percent`, packed | 400 | 0.97 | 1.14 | 3,192 | 3,990 | 798 | 2,000 | 1 |
| | 1,000 | 0.98 | 1.02 | 3,997 | 3,998 | 1,998 | 3,000 | 1 |
| the same, left, within 1 s | 400 | 1.06 | 1.12 | 3,670 | 9,585 | 840 | 3,866 | 0, 1 |
| | 1,000 | 1.07 | 1.09 | 4,546 | 13,199 | 1,998 | 8,127 | 0, 1 |
| `lopsided` | 400 | 0.99 | 1.17 | 3,606 | 7,264 | 1,996 | 2,130 | 116 |
| | 1,000 | 0.99 | 1.09 | 4,569 | 6,963 | 2,481 | 3,350 | 210 |
| `mid-keys` | 400 | 1.15 | 1.05 | 8,403 | 14,354 | 2,917 | 9,476 | 922, 3,311 |
| | 1,000 | 1.28 | 1.06 | 11,414 | 17,183 | 2,617 | 21,807 | 1,646, 3,686 |
| worst of seven sets of equal keys | 400 | 1.19 | 1.25 | 6,529 | 7,594 | 1,200 | 7,961 | |
| | 1,000 | 1.23 | 1.35 | 8,791 | 15,986 | 2,001 | 16,106 | |

At 1,000 workers the driver plans for 0.8 s on `nightly`, 4.2 s on `mid-keys` and 4.7 s under the window, apart from placement and
from taking in reports. All five workloads plan within a heap of 1.5 GB, and keep at most 0.6 GB. A task's description is at most 5 kB.
A mapper's report is 56 to 127 kB without the keys' labels, and 1.8 MB from each of the 60 that cut by range. The samplers' own
reports, of up to 1,024 keys each, are not simulated.

## Four things were bad

| what we found | before | after |
| --- | --- | --- |
| **Broadcast made a hot spot.** A sorted table has all the partners on one worker, which answered keys x holders requests. | `lopsided` at 1,000: one worker served 213,576 parcels | 6,963 |
| **A second round fetched its buckets again.** With thousands of products too rare for a sample, that is every bucket. | `mid-keys` at 400 sent 1.82 | 1.17 † |
| **A narrow window got a full grid.** Tiles could read half a row for each pair, and a 1 s window has 42 billion pairs. | sent 4.81 at 400; at 1,000 we stopped the planner after two minutes | 1.06, 1.07 |
| **Keys were hot that need not be.** 4,000 products of 8,000 x 8,000 made 2,000 hot keys, in parcels of eight rows. | 12,549 parcels a worker at 1,000 | 7,732 |

† Both with rows that stay in place counted as sent.

**Broadcast.** The old rule compared bytes, with a parcel as 1 kB. Counting it as 64 kB is not enough: both ways fetch as many
parcels, and the harm is in who serves them. By time alone a broadcast on 1,000 workers almost never pays, as one server's second buys
each worker a few megabytes. So a round has 2,048 requests to give, heaviest key first: 2 keys at 1,000 workers, 66 at 32, all on one.

**The second round.** On paper, a bucket could keep heavy keys up to an allowance. With twice the mean, at most half the buckets would be
fetched again, which is 1.5 times the bytes at a load ratio of 2: both bounds with nothing to spare. Finding such keys in the profile
needs a shuffle of the samples, and then costs each 2,000 parcels. Keeping only the heavy keys' rows would make a rerun's blocks depend on
whether it read them or fetched the bucket. **We keep the whole bucket on the disk of the worker that passed keys on.** It has the very
blocks of a fetch, so losing it costs only the fetch. What is still sent twice is the buckets that placement moves, for evenness.
A bucket that does not fit in memory keeps no copy.

**The window.** A tile of *p* pairs that all match reads 2 sqrt(*p*) rows, and the tiles may now read four times that. The cut by range
that follows would have made 1,000 holders x 4,096 lanes x 2 sides, or 8 million parcels of 15 rows. So 60 mappers gather the key
first. That sends it once more, and each of them then serves 9,000 parcels: the worst hot spot that is left.

**Which keys are hot.** A key that a bucket passes on lies on one mapper, and costs a few parcels instead of 2,000. So those that are hot
by their pairs alone get half a million parcels in all, and the rest wait for the second round. And where heavy keys are so many that
hashing evens them out, none is passed on: the covariance of the buckets' two sizes gives their pairs for nothing. 300,000 keys of
1,000 x 1,000 had all been passed on, and now take one round.

## Where 1.5 and the load promise conflict

Take *N* input rows, *W* workers, and one key with *P* pairs. A worker that emits *p* of them must receive 2 sqrt(*p*) rows. With at most
twice the average, *p* is 2*P*/*W*, on *W*/2 workers: so **sqrt(2*WP*) rows must be sent**, by any method. That passes *N*/2 at about
*P* = *N*²/8*W*. All 3.6e15 rows of `three-percent` on 1,000 workers need 2.7 billion, and so at least 1.64 times the plain bytes.
There the load promise wins; `--packed` meets both.

*T* tiles send 2 sqrt(*TP*) rows, however many equal keys share the pairs. So our eight tiles a core keep the bound up to about *N*²/160*W*,
which is 1e14 rows here. Beyond that, tiles grow to 3/8 or 5/8 of a core's share, if that keeps it: up to 5e14. From there to 2e15 the
bound could be kept, at a load ratio near 2, and we miss it. Tiles of half a share were tried first. A few more than two for each worker
gave a load ratio of 1.43, against 1.11 now.

## On real clusters, all on one machine

Eight workers, verified. `mid-keys` 0.25 with 5 million right rows and a blinded profile sent 1.17. A variant with 4,400 frequent keys, of
which 1,434 became hot, sent 0.90; and 0.94 when an executor was killed with its copies.

**`lopsided` 0.25,** which had taken 62 s on 32 machines, on 32 workers of one idle 32-core machine. Seconds for each run:

| | hot keys | `lopsided` | `uniform` 0.25 | |
| --- | --- | --- | --- | --- |
| `565b825` | 1,024 | 30.0, 24.9 | 15.5, 20.0, 19.8 | its first run met our time limit before `lopsided` ended |
| `c516844` | 77 | 20.1, 16.4, 19.8 | 15.0, 14.8, 14.2 | |

Its 32,000 requests to one worker would explain 32 of the 39 s that it lost on separate machines, where it has not been timed since.
Most of the gain here must come from [fewer doubtful keys](hot-key-detection.md). It is still slower than `uniform`, and we do not know why.

On one worker, eight workloads have the same hot keys, tasks and shuffled bytes as before.

## What is left

- `nightly` takes a second round for a few keys that the sample underrates. Eight times the doubtful keys might avoid it, at 1,000 more
  parcels a worker; we have not tried it.
- Thousands of keys that are hot by their rows still cost a parcel from each mapper, and at 1,000 workers a worker can fetch three times
  the buckets' parcels. With 7,000 keys just over the bar, the limit leaves 5,000 in buckets, and the load ratio is 1.35.
