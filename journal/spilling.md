# Spilling: joining a shuffle partition that does not fit in memory

**Decision.** A bucket (a shuffle partition of cold keys) that will not fit is partitioned again as it arrives, as in a hybrid
hash join. A third of the task's working memory holds parts, and the rest go to disk. That is about 1.11 times as slow as joining
in memory.

**Since then,** a bucket is partitioned this way only [once its frames have filled the memory](row-cost.md#a-large-bucket-is-partitioned-once).

## The problem

At production size, 52 billion rows on 400 workers make 4,096 buckets of 13 million rows. Each is 490 MB serialised, and needs
1.1 GB while it is joined, whereas a heap of 2.1 GB leaves a task 740 MB. So in production every bucket spills, and our
requirement is that this be at most twice as slow as in memory. Our run with production's rows for each worker had not tested
that: its four workers had 1,000 buckets to themselves, and all fitted.

The setting `spark.evenjoin.maxBuckets` now gives a few cores buckets of that size:

    evenjoin generate nightly --out t
    EVENJOIN_HEAP=2150m taskset -c 0 evenjoin join t/left t/right --on device_id --how full --out joined \
        --master 'local[1]' --conf spark.evenjoin.maxBuckets=2

## Spilling was not slow

Each run was on an idle machine and on new tables, beside the same join in memory on another core. All results were verified.
Medians and ranges of three:

| | in memory, s | spilling, s | slower by | spilled for each row |
| --- | --- | --- | --- | --- |
| receive the bucket, then partition it (`c516844`) | 32.3 (28.4-39.5) | 36.8 (30.8-44.2) | 1.12 (1.08-1.14) | 39 bytes |
| **partition it as it arrives** (`294a57a`) | 29.2 (28.1-32.3) | 33.3 (31.1-34.7) | 1.11 (1.07-1.14) | **16 bytes** |

We expected far worse. But three fifths of the join stage is writing Parquet, and partitioning costs only about 100 ns a row. With
4,096 buckets, the shuffle's frames have 250 rows in place of 4,096; that changed the cost by under a tenth.

**Partitioning on arrival is no faster here,** because the page cache absorbs the spill. We kept it because a worker of 4 GiB must
send its spill to a real disk. The old way spilled half of the bucket on arrival, and then about as much again as parts, because
the first half still held the memory. It also wrote the shuffle's frames as they came, 9 kB each in production, whereas parts are
written in frames of over 100 kB. The map tasks have counted every bucket, so its task knows before the first frame that it will
not fit.

## How much to hold in memory

The join stage of the [`nightly`](../workloads/README.md) workload at scale 2 in four buckets, summed over two workers of a busy
machine. Ranges of three runs:

| | task seconds | of which garbage collection | spilled, MB |
| --- | --- | --- | --- |
| small buckets, in memory | 41-49 | 0.6-0.7 | 0 |
| receive, then partition into parts of 220 MB | 43-53 | 3.6-3.7 | 2,009 |
| partition on arrival into parts of 40 MB; hold none | 45-55 | 1.0-1.2 | 1,845 |
| **the same; hold a third of the working memory** | 43-52 | 2.1-2.5 | 811 |
| the same; hold five sixths | 46-55 | 3.5-3.6 | 0 |

The times cannot be told apart. The garbage collector must copy what is held, and that costs as much as a trip through the page
cache.

Holding five sixths would keep production's buckets off the disk altogether. But a part that is oversized because of one key needs
the other two thirds to be joined in, and frames that are held cannot be spilled later. That is the thing to build if a slow disk
ever shows in a profile.

## A small heap

Two executors of 700 MB joined `uniform` at scale 5 in 72 s without spilling. With ten buckets of 13 million rows they spilled
4.3 GB, and took 66 s. Both results were verified, and no executor was lost (`79f0e84`, single runs on a busy machine).
