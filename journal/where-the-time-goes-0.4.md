# Where the time of the main job goes, at `a1e77df0`

2027-01-10. **The full-size job took 437 s, which is 6.5 times what this hardware needs. Its machines were idle for 47% of that, and our tasks computed for 13%.** Version 0.3 took 294 s, on other machines.

**The questions.** What do bare TCP and files need for the job's bytes? Where does the rest go? Which part grows with the machines, and why are the last ones last? One machine has no network and no copies, so it cannot say.

**Method.** The workers are virtual machines of two cores and 8 GiB, with the trial cluster's encryption and two copies in HDFS. Their network runs through tunnels that use their cores, and their processors differ.
Above 256 machines, the first packet to a peer after half a minute's silence can be late by seconds. The driver shared a machine with the master and the name node, whose host at times took nearly half of its eight cores.
Every time is one whole cold process, and every run is shown. A sampler read each machine's counters once a second, and the tasks' stacks on four or ten machines. A script joined that with Spark's event log.
The samplers' own CPU is counted under sending: with them and the tunnels, an idle machine of the 400 used 0.17 of a core.

## The limit

A bare program in Go moves the job's bytes and nothing else, all at once: the shuffle to every other machine, and the result to two disks. The limit is the larger of two times. One is that program's, on the median machine.
The other is its CPU plus the least computing, over the cores; that is 154 ns a row for `nightly`, and 6.1 s a GB for `look-back`. Both figures charge only the measured rates of reading, decompressing, unpacking, partitioning, joining, packing, compressing and writing.

| job | machines | a machine's GB: input; shuffle; result | bare bytes: median; last | by CPU | the job, seconds | **over the limit** |
| --- | --- | --- | --- | --- | --- | --- |
| `nightly` 80 | 16 | 2.8; 2.9; 2.4 | 30; 41 and 30; 38 | 28 | 158, 156 | **5.2** |
| `look-back` 90 | 16 | 4.0; 1.2; 4.0 | 35; 40 | 31 | 189 | **5.4** |
| `nightly` 2000: 40 billion x 12 billion rows | 400 | 2.8; 3.0; 2.6 | 67; 101 | 34 | 437 | **6.5** |
| the same, with `hostShuffle=always` | 400 | 2.8; 5.8, of which half is local; 2.6 | | | 341 | **5.1** |

The harness's `ClusterFloor` of that time ran on Spark's shuffle and HDFS, so it hid their cost and was no limit. Both full-size runs had 3,389,155,610,954 rows. A 200th of the keys of the second was verified, and a hundredth of the look-back's. The other results were not.

## The full size, at the defaults

Times are seconds from the submit. The shares are of all cores' time until 90% of the machines had finished. Computing includes the compiler and the collector, and sending includes the shuffle's threads. Disk waits were under 1% in every phase.

| phase | from | half done | 90% | last | computing | sending | data node | taken by the host | idle | the tasks waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start of the driver and executors | 0 | | | 13 | | | | | | |
| footers, in four stages | 13 | 31 | 31 | 32 | 13% | 7% | 3% | 7% | **68%** | their reads |
| `measure` | 34 | 46 | 47 | 50 | 14% | 7% | 8% | 10% | **62%** | **the name node, 76%** |
| `profile` | 50 | 65 | 66 | 68 | 14% | 6% | 3% | 10% | **68%** | **the name node, 72%** |
| merging the samples, in 12 tasks | 68 | 72 | 74 | 75 | 1% | 8% | 0% | 7% | **81%** | |
| `route 1` | 77 | 114 | 120 | 127 | 58% | 9% | 9% | 7% | 17% | reading HDFS, 9% |
| `join 1`, until two fetches failed | 130 | | | 241 | 20% | 26% | 3% | 13% | **39%** | **the shuffle, 39%**; writing, 6% |
| 11 mappers again | 241 | 253 | 254 | 256 | 13% | 12% | 4% | 12% | **59%** | |
| `join 1`, the rest | 256 | 385 | 397 | 407 | 19% | 29% | 5% | 13% | **37%** | **the shuffle, 27%**; a unit to claim, 11%; the driver, 6% |
| a second round, and the commit | 408 | 421 | 430 | 437 | 1% | 14% | 0% | 12% | **72%** | the shuffle and the driver |

**Why the last were last.** In `route 1` and `join 1`, the last tenth of the machines had the median's bytes, and 5% more CPU for each. So they were neither slower nor fuller: they started their last task late, or waited for others.
In the second round they waited 23 times as long for the shuffle as the median did.

**What this says.**

1. **No row moves for 77 s,** which alone is more than the limit. Six stages read footers or samples of the roughly 21,000 files before the scan opens them again.
2. **The network and the cores take turns.** A machine sent 8 MB/s while routing, and 17 to 25 while joining. The bare program sends 84.
3. **Larger blocks alone are no cure.** The default fetched 29 million blocks of 41 kB. With `hostShuffle=always` there were 4.8 million, but a core still waited 74 s for them and computed for 30. The second pass took 38 s.
4. **Nothing had died.** Two failed fetches from one live machine ended the stage's attempt. Discarded attempts then took 10,400 core-seconds. Three tasks also failed with `TOO_FEW_MACHINES`, while all 400 executors stayed up.
5. **The second round took 29 s.** Its last stage of routing fetched 17.6 GB to route 0.1.
6. **A fix of 0.4 floods the name node.** Every copy leaves a `CommitWitness`, and then lists and deletes all older ones. `generate`, which took 166 s on 0.3, had not ended after 420 s, and the name node's log was full of deletes that it had dropped from its queue. With that folder blocked, it took 242 s.
7. **The load ratio was 1.52 and 1.63,** where 0.3 had 1.39.

## Sixteen machines: busy, but not with the join

| share of the cores' time | our tasks | compiler | collector and other threads | shuffle's threads | data node | tunnels | the host | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `nightly` 80, second run | 34% | 7% | 6% | 6% | 9% | 16% | 8% | 13% |
| `look-back` 90 | 39% | 7% | 5% | 3% | 11% | 15% | 6% | 13% |

- `nightly` started routing at 19 s and joining at 58. `look-back` did so at 28 and 135. The long tail was at most 1 s in every phase.
- Our tasks took 105 core-seconds a machine on `nightly`, where the floor is 20. On `look-back` they took 143, where it is 24.
- **A local block is read through the data node,** over an encrypted socket. In `route 1` of `nightly`, 29% of the tasks' samples were in that read, and the data node took another 11% of the machine.
- Each job compiles its code again, for 22 to 26 core-seconds a machine.
- On these machines, writing 4 GB through the page cache took 11 to 15 CPU seconds, and direct writes 0.4 to 0.7. That is probably the host's cost of new pages, and may not hold elsewhere. The kernel had a quarter of the cores' time.

## One slow machine of sixteen

Leaving that machine out would cost 7%. All three runs of `look-back` 90 had the same number of rows.

| | seconds | `profile` | `route 1` | `join 1` |
| --- | --- | --- | --- | --- |
| calm | 189 | 13 | 107 | 52 |
| its link has 50 Mbit/s | 242, or **28% more** | 27 | 138 | 59 |
| its disk has 12 MiB/s | 261, or **38% more** | 42 | 141 | 58 |

With the slow disk, 58% of all tasks in `profile` waited to read HDFS, and 30% of those in `route 1` waited to read or write it.

## One machine of 32 cores, on unseen tables

These are whole cold processes on a quiet machine: the median and range of three runs, in turn with the fastest of Polars, DuckDB and Sail. Only our times include forcing the result to disk. Each of our results matched DuckDB's once, and every run had the right number of rows.

| table | GB | ours, seconds | the fastest peer | our speed |
| --- | --- | --- | --- | --- |
| 75 columns, of which a window keeps almost no row | 4.2 | 5.5 (5.4-6.4) | Polars, 2.2 | **0.40x** |
| the same | 12.6 | 8.6 (8.2-9.4) | Polars, 5.3 | **0.62x** |
| nested columns | 3.6 | 8.1 (8.1-8.4) | Polars, 7.0 | **0.86x** |
| the same | 12.1 | 19.3 (18.8-20.3) | DuckDB, 24.1 | 1.25x |
| a look-back in which 5% of the kept rows match | 12.5 | 26.4 (22.3-26.4) | Sail, 37.2 | 1.41x |
| a full join on three columns | 2.9 | 12.0 (11.9-12.3) | Polars, 18.0 | 1.50x |
| a full join of small products | 4.1 | 7.8 (7.6-8.1) | Polars, 16.4 | 2.10x |
| wide partners that many rows share | 4.5 | 14.2 (12.7-16.5) | Sail, 30.7 | 2.16x |
| skewed, under a window | 3.2 | 13.5 (12.5-13.8) | Polars, 51.2 | 3.79x |
| narrow: near-unique keys, and a few files of fat values | 3.0 | 8.6 (8.5-8.7) | DuckDB, 2.5 | **0.29x** |
| seven other narrow workloads | 0.7 to 3.1 | 5.7 to 8.0 | | 1.47x to 7.84x |

The geometric mean is 1.33x on the five wide logs of 3 to 4 GB, and 2.30x on the eight narrow workloads. On those, 0.3 has 1.32x and 2.29x. In a second, noisier series, 0.4 was 4 to 14% slower than 0.3 on five of six tables.
