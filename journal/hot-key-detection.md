# Finding hot keys with a stratified sample

**Decision.** Before each join, a profile stage samples the key columns and counts repeats; it uses no frequent-items sketch. The
sample need not be complete: a hash partition counts its keys exactly, and defers any that prove heavy to the next round.

**Since 0.1.** Which rows are sampled [depends on the job's random seed](hashing.md). A bucket now defers a key [by what it would
emit](load-bound.md), and sizes count bytes as well as rows.

## The problem

The profile runs before every join, skewed or not, so it must be nearly free. It must find every key whose *input* could overload
a worker, wherever in the files the key lies. It need not find keys that are heavy only in *output*, because those are caught by
the exact counts in their bucket (a shuffle partition of cold keys).

## Sketch or sample

The input is one task's 2.1 million keys, nearly all distinct, with keys planted on 1%, 0.1%, 0.01% and 0.0025% of the rows (about
20,970, 2,100, 210 and 52 rows). CPU time, hashing included, on a busy machine:

| | ns a row, first run | fourth run | sent to the driver | counts found |
| --- | --- | --- | --- | --- |
| DataSketches `LongsSketch`, 8,192 cells, every row | 40 | 24 | 62 kB | 20,568 and 1,856 |
| the same, 65,536 cells | 33 | 27 | 153 kB | 20,863, 2,151 and 171 |
| **one row in 16, sorted and counted** | 41 | 5.5 | three keys | 20,608, 2,240 and 160 |

We did not try reading only the first batch of each file: a file sorted by key or by time would hide its hot keys from that.

The sample finds what the large sketch finds, at a fifth of the warm cost. Its answer is also so small that it needs no merging on
the executors, whereas the sketches of 3,000 tasks would have been 450 MB, and a stage of their own. One row is drawn at random
from each stride of 16, so a run of 32 equal keys is always seen, and no periodic pattern can hide a key.

**Wrong guess.** We expected the sample to win from the first run. It does not, presumably because the JDK's sort is a large
method that is slow to compile.

## Making the sample cheaper

CPU profiles of whole jobs on 32 cores led to two more steps. On the [`uniform`](../workloads/README.md) workload at scale 10, the
profile stage took 33-36 CPU seconds of about 500.

- A task that has enough row groups reads only one in up to eight neighbours. That brought the stage to 20-29 s. A run of equal
  keys is then sure to be seen only if it fills half a scan task, which is still far below what the load bound needs.
- Most of what remained was the sort, running before it was compiled (6-17 s). So repeats are now counted in a hash table. This
  step was not timed by itself.

The stride now starts at 4, and doubles whenever 32,768 samples are held.

## What a sample cannot see

A sample misses a hot key's few partners on the other side. So a frequent key is assumed to have as many partners as the sample
could have missed. Calling a key hot by mistake does not spoil the tiles, which are [laid out later from exact
counts](tiles-from-exact-counts.md). But on a large cluster it [is not free](scale.md).

So the assumption is made only for the 64 heaviest keys. Two runs each, on one machine that was nearly idle:

| | hot keys in the first round | seconds | user CPU |
| --- | --- | --- | --- |
| `lopsided` at scale 1, where no key has two partners: without the limit | 907 | 5.4, 4.5 | 53, 57 |
| with it | 73 | 4.4, 3.7 | 42, 42 |
| 500 keys of 10,000 x 48 rows, built to suffer from the limit: without it | 500 | 4.3, 4.6 | 45, 52 |
| with it | fewer; the rest take a second round of 0.3 s | 4.3, 4.3 | 48, 46 |

## The thresholds

A key is hot above 1/32 of a core's share of the load, or half a task's rows. A bucket defers a key at twice that load, so an
estimate that is off by less than a factor of two does not cost a round.
