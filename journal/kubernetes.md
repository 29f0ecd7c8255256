# Kubernetes

**Problem.** `--master k8s://` failed with "Run it again", because the command line lacked Spark's module for it. No example had ever run on a pod.

**Choices.** The command's process is the driver, in a Job or outside the cluster, and sends its jars to stock executors. A cluster mode was not built, since a Job does the same.
One image serves both uses. The drop-in jar stays out of Spark's own folder, where it would hide the jars that the command line sends.

## Measured

One node in namespaces of its own, with Kubernetes 1.34 and five executors of one core, on eight cores that also ran builds. The job is `nightly` at scale 0.2, a full join of 113,599,830 rows.
In each run the first pod with shuffle blocks is evicted, and the second is killed. Times include the start of the pods, and are noisy.

| run | outcome |
| --- | --- |
| The command line as a Job, four times | Committed each time, the first three in about 50 s, at load ratios of 1.67 to 1.70. The last two were verified; the script had failed to read the logs of the others. |
| PySpark with the jar, under dynamic allocation, twice | Both had the count and the digest of the verified rows. The first application took 75 s. |
| The command line, from Iceberg tables on MinIO through a REST catalog | Committed in 92 s, at a load ratio of 1.64. `verify` accepted the snapshot. Its profile stage showed no progress for over 20 s after the faults. |
| Stock Spark 4.1 with Iceberg, on the same tables, with the same faults and heaps of 1 GB | Failed after 341 s: further executors ran out of memory (exit code 52), and its last stage failed four times. |

evenjoin's run on Iceberg was made before evenjoin's own reader took tables on `S3FileIO`.

The last two were repeated with that reader, with the same faults, and with four executors of 2 GB each. Both ran once, on busy cores.

| run | outcome |
| --- | --- |
| The command line | Committed in 42 s, at a load ratio of 1.98, with half of its workers replaced. `verify` accepted the snapshot. |
| Stock Spark 4.1 with Iceberg | We stopped it after more than 500 s. Four executors had run out of memory by then. |

So there is still no time for stock Spark, and our guess that 2 GB would do was wrong. The one stack trace that we read was in its full outer merge join, which keeps a key's rows on the heap.

## Not tried

Building the Dockerfile, for lack of a Docker engine; the test's pods mount the same files. Spark's operator; `spark-submit` takes the example's settings instead. Several nodes, DNS, memory limits, and a pod's user other than root.
