# A hash that no key can defeat

**Decision.** Each job draws a seed, which is part of its plan and its report. Keys get a polynomial hash, whose chance of a
collision is proven for any two keys. Keys that collide all the same go to a search tree; nothing is tried again.

## The problem

Two rows hung version 0.1 for ever: the keys `'$|bG;zx'` and `x'0f0018c881004162'`. Its hash added a string's length to the
state and then added the first word, so a word could cancel a length under every seed. The kernel looks up hashes first and
compares keys afterwards, and if two differed it started again with the next seed.

The seed for routing was a constant too. So the keys of one part file of a result, joined again, all fell into one bucket,
and one worker got 5.2 times the average load. Device ids come from outside, so anyone could have planted either case.

**The wrong guess** was that a mixing function which passes statistical tests, and takes a seed, is as good as a random
function. It is so only for keys that were chosen without knowing it.

## The function

| option | |
| --- | --- |
| Mix the length in a step of its own | Mends the two known pairs. But a multiplication keeps a difference in the top bit, which is how Aumasson and Bernstein broke MurmurHash for every seed. We could not show that ours was safe. |
| Spark's Murmur3 or XXH64 | The same kind of function, with the same lack of a bound. Not measured. |
| SipHash | Safe even if the attacker sees hashes, which we do not need: a seed is used for one job. At least six rounds of 14 operations for a key. Not measured. |
| **A polynomial modulo 2^61 - 1** | Chosen. One wide multiplication a word. Keys of n words collide with a probability of at most n / 2^52, if the two random parameters are taken as independent. |

A word has 64 bits and the field 61, so the word's top bits are multiplied by a second random number, together with a tag that marks a null
or a string's last word and its length. That makes the encoding unambiguous across columns at no further step.

Nanoseconds of one thread's CPU for a row, best of 25 repeats in each of seven runs, on a very busy machine. The kernel is the join of one
bucket of a million rows, without a writer; it hashes each row twice, and now also [counts its pairs](task-guarantees.md).

| key | hash, 0.1 | hash, now | kernel, 0.1 | kernel, now |
| --- | --- | --- | --- | --- |
| a long | 0.4 | 1.5 | 59 to 75 | 59 to 74 |
| 16 bytes | 3.3 | 4.7 | 72 to 101 | 76 to 114 |
| 36 bytes | 8.2 | 10.4 | 117 to 141 | 128 to 146 |

So a hash costs 1 to 2 ns more, and the kernel up to a tenth more, which is near the noise. A special case for a single long got its
hash back to 0.3 ns, and the kernel to 54 to 75. That is no clear gain, so it was left out.

## When keys collide anyway

The table compares whole hashes, so this hardly ever happens by chance. Comparing keys inside the probe
loop would cost every row the overlap of cache misses. So the comparison stays a second pass, and only the keys that fail it get their
groups from a tree. A test groups 300,000 keys that all have one hash.

## Its relatives

| where | what chosen data could do | now |
| --- | --- | --- |
| the writer's dictionary | A million payload values in one cell of its hash table: 5 x 10^11 probes. | The same polynomial, and a random multiplier. The files do not depend on it. |
| partition folders | Spark's row hash has a fixed seed, and a bin of a `HashMap` is a list unless its keys can be compared. | They can. |
| the profile's sample | The rows that it looked at were fixed, so a giant key could hide in the others. | Within a row group they follow the seed. |
| overlapping intervals | One long interval drew every later row into every window: quadratic work for a linear result. | A tree of maxima skips them. |
| a Parquet page | Fourteen bytes claimed two billion prefix lengths, and all were read. | No more than the page's rows. |

The index of hot keys, the exact count of frequent keys, the partitioning of a bucket that spills and the partial aggregate's table all use
the job's hash. The reader's other loops consume a byte of the file at each turn.

A written result's rows now come in another order in each run; [other joins](repeatable-sides.md#a-query-that-is-evaluated-twice) share one seed in an application. To repeat a run's routing, set `spark.evenjoin.seed` to `report.seed` from its manifest.
