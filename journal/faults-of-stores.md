# Faults of stores and of HDFS's features

An independent test ran 0.4.0 against a throttling store, a key server, encryption zones, erasure coding and quotas. None gave a wrong row, but two could cost data.

## A sound file was called corrupt

Any failure while a file was read blamed the file, unless it was on a list of sockets' exceptions. The remedy told the user to move the file away, and the exit code kept a scheduler from retrying.

| option | verdict |
| --- | --- |
| Add S3A's exceptions to the list. | Each store has its own, and S3A's newer stream throws a plain `IOException`. |
| Blame the file only for a list of decoders' exceptions. | Parquet, ORC and gzip throw plain ones too, so a damaged file would be retried for ever. |
| Read the file again, and see whether that fails alike. | A store that still throttles would confirm the verdict. |
| **Ask where it arose** | Chosen. A client fails while it is being called, and a decoder after that call has returned. `StoreFailure` looks for a file system, its stream or a key client among the frames. |

**A wrong guess.** We took an `EOFException` from Hadoop's own classes for a read beyond the file's end. But `FSInputStream` turns a connection that ends early into just that, as a test with ORC showed. On an object store it now counts as the store's, so a footer that points beyond its file ends there with exit code 4.

The same class hides the store's error behind "Stream is closed!", since it seeks back after the failure. So `FileBytes` repeats a failed request on a new stream, by a seek and a plain read.

## An overwrite deleted an encryption zone

A zone belongs to its root folder, which the commit renames away. The check of the right to delete already walks the old tree, so it now refuses a zone's root at any depth, for every interface.
`--allow-unencrypted` does not lift that: it is about the result's files, and not about deleting what an administrator has set up. Replacing the files inside the zone would work, but not in one step.

## A quota was used up by open files

HDFS charges each open file three whole blocks, and a partitioned task has four files open where Spark's has one.

| option | verdict |
| --- | --- |
| Ask each folder above the result for its quota. | For a folder without one, the name node answers by walking its whole tree. That is from our knowledge of HDFS, and was not measured. |
| Always give a partitioned write a quarter of the block size. | Every large result would have four times the blocks, for the sake of the few near a quota. |
| **Start over once, with blocks of 8 MiB** | Chosen. Only a job that meets a quota pays, with one lost attempt. One that cannot fit at all fails twice. |

For the same reason the free space ignores quotas. It used to divide by the two copies that a commit needs, and now divides by `dfs.replication`, or by the number of data nodes if that is lower.

## Erasure coding

A striped file cannot be synced, so a result stays replicated by default, with a warning. Under `evenjoin.commit.erasureCoding` only the files of rows are coded, since the commit depends on its own records being on disk.
The count of copies takes a striped block for as many replicas as would survive the same losses. Missing stripes have no exception of their own, and are known by their message.

## Two remarks from reading

- `LostAttempts` gave a stage its attempts back whenever any executor was removed. It now does so once for each removed executor whose blocks a task has missed. No test removes an idle one.
- `HungTasks` can give two running attempts one number. That was left: our files and shuffle blocks are named by the attempt's id, our caches ask only whether the number is 0, which a copy's never is, and under a remote shuffle service the list is not shortened.
