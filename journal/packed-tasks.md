# Two tasks a core, each a list of units

**Decision.** A stage's buckets, tiles and padding are packed into two tasks a core, or one for each 384 MB of input, all of the same mixture. A task fetches its next unit
while it joins one, and writes one file. When another machine is lost, it ends with the units that it has finished.

All figures are of [`uniform`](../workloads/README.md) 40 on 32 virtual machines of four cores, with HDFS and encryption, and single runs unless a range is given.
The machines' network uses their cores, and a second such cluster was 1.6 times as slow, so compare only within a table. [The final figures](runs/cluster-0.2.md) are apart.

## Where the time went

Tasks computed for only a quarter of the cores' time. We had guessed that the rest was waiting, for blocks and for HDFS. **It was mostly other work.** These are
core-seconds on five of the machines, from `/proc`, in a job of 37 s (`b6df902`):

| tasks | compiler | network | data node | collector | shuffle's threads | taken by the host | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 33 to 37 | 12 to 14 | 16 to 21 | 9 to 12 | 6 to 7 | 6 to 7 | 4 to 7 | 27 to 42 |

In the middle of the join stage a machine was idle for a tenth of the time or less. The idle time was the start, the profile, and the ends of the two stages. So overlap
could gain little, and bytes and warm-up much.

## What we tried

| | seconds | of which the join stage | files | |
| --- | --- | --- | --- | --- |
| a task for each bucket | 37.1, 37.2 | 23.0, 23.1 | 1,058 | |
| that, with only two buckets a core | 40.6 | 25.0 | 291 | |
| that, with zstd on the shuffle (28 GB for 38) | 37.2 | 20.4 | | not kept |
| HDFS packets of 1 MB | 36.8 | 21.3 | | [256 kB were kept later](cluster-costs.md) |
| two copies instead of three | 33.4 | 18.6 | | the user's choice |
| the executors' heaps at full size, in huge pages | 34.9 | 19.2 | | **kept** |
| and two tasks a core that fetch ahead, of sizes 2 and 1 | 35.5 | 20.3 | 258 | **kept**, now as 5 and 3 |
| and a warm-up join while the driver plans | 31.2 | 18.6 | 258 | **kept** |
| that, with equal tasks | 32.1 | 20.0 | 258 | kept for workers of one core |
| that, with four tasks a core | 30.1 | 17.1 | 514 | |
| that, with eight | 28.9 | 15.9 | 1,026 | |

In `c83c787`, system properties choose the last three. **Few files cost about 2 s of 30**: the stage's end is more ragged, and the collector copied the writer's larger buffers. We pay that, since every reader
and the name node pay for small files. Tasks whose rows go to Spark's operators write no file, so they stay at eight a core, and equal.

Fetching ahead needs no thread of ours. Spark's client receives in the background once a reader is opened, so a task opens the next unit's readers early, within
`spark.reducer.maxSizeInFlight`. At eight tasks a core the wait for blocks was 225 core-seconds, and at two 160.

A bucket that is a little larger than the rest may hide much output. Launched strictly by size, all such buckets went to one fast worker (a ratio of 1.34 in a simulation, for 1.17), so later tasks of
about one size are mixed.

## Few files

The goal is at most two files a core, or one for each 128 MB. Two limits broke it on large jobs. A task had 256 MB of input, which the benchmark's tables make into a file of about 85 MB; it now has 384.
And a file ended at 268 million rows, so that readers got even parts. Since all tasks have the same mixture, a reader who splits by bytes gets those anyway, and the limit is now just under 2^31.

| files of `nightly`, simulated (`FullScaleTest`) | goal | now |
| --- | --- | --- |
| scale 40 on 32 x 4 cores | 256 | 256 |
| 200 on 40 x 2 | 853 | 720 |
| 2,000 on 400 x 2 | 8,531 | 6,400, where we had expected 17,000 |

A folder also has `_SUCCESS` and `_manifest.json`, which must be the two beyond 256 in the table above: eight cores give 16 data files and 18 entries.
The number of tasks follows the input, so a join that keeps few of its rows still writes smaller files. So does a result with more than 2^31 rows in 128 MB.

## A lost machine

Every bucket needs every mapper, so one loss fails a fetch in every running task, and long tasks would lose half a stage on all machines. A task that has finished some
units therefore succeeds with those, and the driver packs the rest anew. With one machine frozen halfway through the join stage, 118 tasks ended like that, and the job took 39.3 s for 31.2.

A task whose HDFS pipeline has the lost machine would still wait for 15 to 25 s, since HDFS adds 5 s for each node to its time-out. No setting changes that. The plugin
now names the failed node to the client's own recovery and closes the connection, through private fields. [A broken link to a data node](data-node-links.md) is found in the same way.

## What is left

- Until the plugin has found a frozen machine, which takes about 8 s, tasks wait for its blocks. Other units do not go on meanwhile, since all need it.
- On 200 machines of one core, tasks wait for blocks for half of the join stage, and so does the floor, which joins nothing. We have not found why.
