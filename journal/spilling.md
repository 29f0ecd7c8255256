# Buckets that spill

**The problem.** 52 billion rows on 400 workers make 4,096 buckets of 13 million rows: 490 MB packed and 1.1 GB at work, where a heap of
2.1 GB leaves a task 740 MB. So in production every bucket spills, and that may be at most twice as slow as in memory. Our run at
production density had shown nothing of it: four workers had 1,000 buckets to themselves, and all fitted.

`spark.evenjoin.maxBuckets` now gives a few cores buckets of that size:

    evenjoin generate nightly --out t
    EVENJOIN_HEAP=2150m taskset -c 0 evenjoin join t/left t/right --on device_id --how full --out joined \
        --master 'local[1]' --conf spark.evenjoin.maxBuckets=2

## It was not slow

Each run on an idle machine, on new tables, beside the same join in memory on another core; all verified. Medians and ranges of three:

| | in memory, s | spilling, s | slower by | spilled for each row |
| --- | --- | --- | --- | --- |
| receive the bucket, then split it (`c516844`) | 32.3 (28.4-39.5) | 36.8 (30.8-44.2) | 1.12 (1.08-1.14) | 39 bytes |
| **split it as it arrives** (`294a57a`) | 29.2 (28.1-32.3) | 33.3 (31.1-34.7) | 1.11 (1.07-1.14) | **16 bytes** |

We expected far worse. But three fifths of the join stage is writing Parquet, and splitting costs only about 100 ns a row.
Blocks of 250 rows, as 4,096 buckets make them, in place of 4,096 rows changed that by under a tenth.

**The new way is no faster here,** where the page cache swallows the spill. We kept it for what a worker of 4 GiB must send to a real
disk. The old one spilled half of the bucket on arrival, and then about as much again as parts, because the first half still held the memory.
It also wrote the shuffle's blocks, 9 kB each in production; parts go in blocks of over 100 kB. Since the mappers have counted every
bucket, its task knows before the first block that it will not fit.

## How much to hold in memory

The join stage of `nightly` 2 in four buckets, summed over two workers of a busy machine; ranges of three runs:

| | task seconds | of which collecting garbage | spilled, MB |
| --- | --- | --- | --- |
| small buckets, in memory | 41-49 | 0.6-0.7 | 0 |
| receive, then split into parts of 220 MB | 43-53 | 3.6-3.7 | 2,009 |
| split on arrival into parts of 40 MB; hold none | 45-55 | 1.0-1.2 | 1,845 |
| **the same; hold a third of the workspace** | 43-52 | 2.1-2.5 | 811 |
| the same; hold five sixths | 46-55 | 3.5-3.6 | 0 |

The times cannot be told apart: what is held must be copied by the collector, and that costs as much as a trip through the page cache.
Holding five sixths would keep production's buckets off the disk altogether. But a part that one key has swollen needs the other two
thirds to be joined in, and held blocks cannot be given back. It is the thing to build if a slow disk ever shows in a profile.

## A small heap

Two executors of 700 MB joined `uniform` 5 in 72 s without spilling. With ten buckets of 13 million rows they spilled 4.3 GB, and took
66 s. Both results verified, and no executor was lost (`79f0e84`, single runs on a busy machine).
