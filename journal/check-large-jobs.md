# Check of the paths of large jobs, and of quick recovery

A check of `hostShuffle`, `footersOnWorkers`, `regroupSmallFiles`, the parallel moves, `verify --key-range` and the plugin, independent of their author. It found no wrong or lost row.
The machine had five times as many busy threads as cores, so all times are long.

## What broke

**The plugin can fail an ordinary job, so `evenjoin.configure` does not load it by default.** One executor of three was paused for 15 s in the last stage of `reduceByKey(max).repartition(18)`.
Without the plugin the job finished in 36 s. With it, Spark aborted: "A shuffle map stage with indeterminate output was failed and retried". The plugin unregisters an executor's map output
after about 7 s of silence, in every shuffle, and Spark cannot repeat such a shuffle once a result task has finished. A long garbage collection would do the same.
A fix must spare those shuffles in `SchedulerControl`, in the readers and in the timeouts. That was not built.

**A frozen executor can cost a minute, even with the plugin.** It was excluded after 6 s, but another executor was fetching a stage's broadcast from it, and waited twice for 30 s. That is not fixed.

**The footers' job waited for ever.** It runs before the job's monitor. On a master without workers, the command line failed with `TOO_FEW_MACHINES` after 44 s, but with `footersOnWorkers` it still ran after 330 s.
A monitor around that job would not know that our own cluster may rightly keep a command in its queue. So the driver now reads the remaining footers itself once no task has finished
for `timeoutSeconds`, and a task has at most 500 files. Each reading of a table's footers waits that long by itself, so the error comes some minutes later than it otherwise would.

**Parked rows held values that the result lacks.** For `SELECT day, sha1(concat(email, b))`, the addresses lay uncompressed in the staging folder until the commit. Readers of the result's folder may read that,
and Spark's I/O encryption does not cover it. Encrypting the file would have protected only those who use that setting. `FolderBuffers` now copies only the columns that the files store.

The commit tests' `FaultInjector` counted the calls of 64 threads in a plain list. That was found by reading.

## What held

| what was tried | outcome |
| --- | --- |
| One machine of six silent in the last stage, with only the jar, the extension and `spark.plugins` | exact, 51 s after the silence, where it was 596 s. `spark.stop()` then took 83 s, while Spark's cleaner waited for that machine. |
| `configure` with the plugin, under a local master on Spark 4.3 and 4.1, and with `spark.api.mode=connect` | works. In the last case Spark replaces `spark.plugins`, so the plugin is not loaded. |
| Ten partitioned writes with regrouping and all other new paths on, against Spark's join and writer: nested columns, odd values, `maxRecordsPerFile`, keys first, `SORT BY`, I/O encryption | the same rows in the same folders, and no leftovers |
| Regrouped Iceberg tables, with identity, day and bucket partitions, and a Delta table | exact, also under a filter, and no leftovers |
| 10,100 input files and 400 partitions on three executors, with `hostShuffle=always` and the plugin. An executor killed while reading footers; a machine destroyed with its disk in `join 1`, in `regroup` and in a lazy join; an executor frozen in `regroup` | DuckDB's rows, and no leftovers |
| Each kind of fault halfway through an append's parallel moves, and a crash there on HDFS | the rows arrive once (`PartitionContract`) |
| Footers on the workers with differing schemas, an empty file, a linked folder, a loop of links, a truncated file, a Delta log | the right rows, or the right error |
| `verify --key-range` with float and double keys, NaN, -0.0 and nulls, and then one changed value in the result | the ranges add up, and exactly one finds the change |

`JoinPropertyTest` now also regroups random joins. Its test of lost map output stays as it was with `hostShuffle` off. The test that stood in for it under `auto` did not require that `join 1` and the last `pad` ran again,
and had no anti join. `lostMapOutputAndCopiesAreMadeAgainInEveryRound` now requires both.

The heartbeats' versions and an overwrite during the listing were only read. Regrouping and the listing did not run on HDFS.
