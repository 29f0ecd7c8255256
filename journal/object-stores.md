# Plain Parquet on an object store

**Decision.** Tasks write under the work paths of the committer that Hadoop's settings choose. The driver, and not the task, commits each winning attempt. The old files
are deleted after the new ones are there.

## The problem

Our commit needs an atomic rename of a folder, so every write to S3 went to Spark's writer, which expands every tile.

## Who commits a task

Hadoop's committers publish every task that has committed itself, whatever the driver has heard of it. Spark relies on a rerun having the same task id, so that it takes the place of
an attempt that committed and was then lost. Our reruns are often new tasks: a stage is submitted again, or a task hands back some of its units. The options were judged on paper.

| option | |
| --- | --- |
| Spark's `FileCommitProtocol`, called in the tasks | A lost attempt's rows would be added twice. |
| The same, then delete the losers' files | Readers would see them, and a crash would leave them. |
| Multipart uploads of our own | Exact, and needs no settings. But it serves only S3, and is the magic committer written again. |
| **The committer's work paths, and `commitTask` on the driver** | Chosen. It works for any committer that keeps a task's state on the store: Hadoop's own, the magic one, and the manifest committer of ABFS and GCS, which is untried. |

S3's staging committers keep files on the executor's disk, so they stay Spark's. With Hadoop's own committer we use its second algorithm. That is unsafe where tasks commit
themselves; here it means one rename for each file, which on S3 is a copy, instead of two. The driver then lists the folders and compares names and sizes, because a committer
reports no error if another job's clean-up has taken its files.

The winners are committed in parallel. At first a failure of one was reported while others were still moving their files, which could then appear after a rerun had
cleaned up. The fault test found that only on a loaded machine. The driver now waits for them all.

## Old files last

Spark deletes first, so a query that fails leaves nothing. We delete last, so readers may for a moment get old and new rows together, and after a crash until the statement runs
again. A query that reads its own output would then read both, and so stays Spark's. An append leaves a list of its files until it is complete, for
[its rerun](appends-and-readers.md#an-append-whose-driver-dies). There are no leases, so a list counts as a dead job's if it outlasts the rerun's whole join.

`CommitterCommitTest` cuts the store off at every change that a commit makes, and runs it again. `ObjectStoreWriteTest` uses S3Proxy, with both committers. 
`harness/run pipelines --format s3` times a write to S3Proxy on the same machine. A warm `nightly` 5 took 7.1 and 7.3 s, which is 1.69 times the bare write and misses the goal of 1.3.
Spark used only a tenth more CPU time, so it waits for the server or the commit. That was not profiled; next we would time the same upload without a join.
