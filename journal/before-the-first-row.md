# What the stages before the routing cost

**Decision.** On HDFS, a scattered read asks for just its range. A task opens a file once for all its ranges. The measuring of pages reports only what the footers had wrong. Checked arithmetic in a generated loop allocates nothing.

## The problem

`profile` took 13 to 28% of each [job on separate machines](runs/logs-on-clusters.md), though it read about 6% of the input of `nightly`. We repeated that on one machine, with two workers of one core and encrypted HDFS.
The machine was very busy, so the figures below are bytes and CPU seconds, of single runs unless several are given. They say nothing certain of wall times.

## Reads of HDFS

The reader did `seek` and `readFully`. A stream has the data node send the rest of the block. A seek then closes the connection with megabytes in its buffers, and the next read connects and logs in again.
The profile seeks to the key of one row group in eight. For files whose footers lack the sizes of values, such as DuckDB's, it also seeks to each dictionary of text in every row group. Spark's metrics do not count those last reads.

| during `profile` | counted by Spark, MB | sent by the data nodes, MB: before; by ranges | their CPU seconds |
| --- | --- | --- | --- |
| `nightly` 1.5 | 61 | 668; 65 | 2.0; 0.7 |
| `look-back` 1 | 93 | 989; 106 | 3.2; 0.9 |

Over the whole jobs, the data nodes wrote 1.0 and 1.5 GB less, for inputs of 0.8 and 0.7 GB. The routing of `look-back` reads its keys before the other columns, and so had sought backwards in every row group.

A stream does overlap the network with decoding, so `HdfsReader` still takes it after 8 MB of consecutive reads. Until then, small consecutive reads share requests of up to 1 MB, which spares a wide table a round trip for each column.
That fetched about 80 MB more on `look-back`. Loopback has too little latency to show its gain.

Each sampled row group also opened its file again, with two calls to the name node and a footer to parse. A terabyte of `nightly` has 53,000 of those, in 21,000 files.
With one opening for a task's consecutive ranges, the data nodes' 0.7 s became 0.5.

**Wrong guess.** We suspected the sampler and the footers. They took 0.2 and under 0.1 s. Most of the 5 CPU seconds that each executor still spends in the stage go into compiling, and into loading classes.

## Measuring pages

- The driver got a record for each row group, which would be 420,000 for that terabyte. It now gets those that differ from their footers. The tasks take the files of one host. We timed neither.
- A dictionary takes one read in place of two.
- A column chunk was decoded if its dictionary had a value of over 128 bytes. Now some value must also be 128 bytes away from the length that the footer suggests, so the error for a row has the same limit as before.
- A dictionary of values that average over 512 bytes is decoded without a look beforehand. On local files, the process of `decoy` 1 then read 1,350 MB in place of 1,648.

## Checked arithmetic

A sixth or more of the tasks' CPU on `conversions` 1 went into `date_time + 86400`. Under ANSI rules, Spark's code allocates a closure and a boxed long for each sum. A window over timestamps paid the same.
`CheckedArithmetic` calls Java's method instead. The loops took 1.63 and 1.39 CPU seconds before, and 0.16 and 0.22 after. All tasks took 7.2 and 6.5 before, and 5.6 and 5.9 after.

## Why `click-spam` has two plans

The filter of keys is chosen if it is expected to save 15% of the shuffle. The estimate comes from about 1,200 to 2,500 keys, which the job's random seed selects, and whose sizes follow Zipf's law.
In five runs at scale 1 it kept 60 to 70% of the left rows, and saved 6, 10, 11, 17 and 19%. So the workload lies at the threshold, where [both plans take about equally long](runs/streamed-joins-and-copied-chunks.md).
Any threshold has such workloads, and we changed nothing.

## Why `sparse` reads its input several times

Its key is 64% of its bytes, and each column chunk is one page. At scale 1 on eight cores, the profile read 444 MB of the 675, since tasks of few row groups are not thinned. The routing read 1,715 MB.
By the code, that is once for the keys, once to copy the chunks, and once more for the few rows of each row group that have a second partner.

## Not done

- **A thinner sample.** The estimate of partners grows less exact with the stride, and a small task would no longer be sure to see a run of one key that fills half of it.
- **Looking at only some dictionaries.** No footer bounds the longest value closely, so one row group could hide gigabytes, and [the load bound](bug-r09-one-scan-task-has-most-of-a-side.md) would no longer hold.
- **A cache of parsed footers.** Thrift took 0.3 to 0.7 of the 42 to 65 CPU seconds of four cold jobs, page headers included.
- **Fewer stages.** From 2,049 scan tasks on, `measure` and the two stages of `profile` still run one after another.
