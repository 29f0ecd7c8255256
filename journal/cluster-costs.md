# What a job on a cluster pays for besides the join

**Decision.** The command line plans its join and reads the footers while the executors start. It writes to HDFS in packets of 256 kB, and a join across machines
has buckets three times as large as one on a single machine. Together these took a job from about 32 s to 28.

All figures are of [`uniform`](../workloads/README.md) 15 on 12 virtual machines of four cores, with three copies in HDFS and encryption. That is as many rows a core as `uniform` 40 has on 32.
The machines' speed drifted by a tenth within the half hour, so only runs that alternated are compared.

## The problem

After the new data path, a job on a cluster was only 1.44 times as fast as in 0.1, and on one machine 1.8 times. Of its 33 s, 6 to 7 passed before the first task, the profile took 2.7, routing 4 and the join stage 19.
These are a worker's core-seconds in 20 s that hold most of the join stage, on two of the machines:

| tasks | compiler | the network's tunnels | shuffle's threads | data node | collector |
| --- | --- | --- | --- | --- | --- |
| 8, 11 | 6, 8 | 13, 14 | 8, 7 | 6, 4 | 3, 3 |

The host took about a tenth more. The machines were idle for 2% of that stage, so it is bound by CPU, and mostly by the CPU that moving 2 GB in and out of each machine takes.
A program that only moves the same bytes, with no encryption, needs 14.3 s when warm. Our warm job needs 19 to 21.

## The start

Stack samples of the driver showed two waits in a row. It waited 2 s for the executors, and only then planned the join and read the footers, for another 2 s.
Planning needs no executor until the number of buckets is chosen. So `JoinJob.plannedAhead` does the rest first, and the first task now starts at 5.3 to 5.6 s, where it was 6.2 to 7.3.

We first meant to move the wait into the job itself. But a job that is queued behind others would then hold its staging folder, and its monitor would take the missing executors for too few machines.

Each executor also loads the HDFS client while Spark loads its first task. That is 0.4 s in the samples, and we did not time it apart.

## Packets and blocks

| four rounds in turn | whole job, seconds | join stage | blocks fetched |
| --- | --- | --- | --- |
| packets of 64 kB, Hadoop's default | 32.5, 28.1, 29.2, 29.1 | 17.0, 15.8, 16.0, 15.9 | 101,000 |
| **256 kB**, with as many bytes in flight | 28.3, 28.0, 29.3, 28.7 | 14.7, 15.3, 15.3, 15.6 | 101,000 |
| that, with **192 buckets** for 576 | 28.1, 27.5, 27.6, 28.1 | 15.1, 15.5, 14.9, 14.8 | a third as many |

Spark encrypts each request and each reply with a key of its own, and serving a block of 77 kB took 0.65 ms. Larger buckets save that, and give part of it back: the collector's time rose from 63 to 99 s over all tasks.
Packets of 512 kB and 1 MB were no better, and a shared join has 40 files open in each task, each with a packet's buffer on three data nodes.

## What failed, or was set aside

| tried, in single runs beside 32 to 33.5 s | seconds | |
| --- | --- | --- |
| no optimising compiler | 41.0 | Routing was as fast, but the cipher needs that compiler. |
| a young generation of 0.7 GB or 4 GB, for 2.1 | 31.4, 32.1 | The pauses are the first touch of memory, which only moves. |
| 128 MB of blocks in flight, for 48 | 33.0 | |
| a checksum for every 4 kB in HDFS, for 512 bytes | 0.5 to 1.3 s less | It changes the files' checksums, by which `distcp` compares copies. |

- **Committing with two copies, and adding the third afterwards,** would move a third fewer bytes in the join stage. It would also leave a new result with less protection than the user has asked HDFS for.
- **An executor that is started and warmed before the job comes** might save 5 s. That is 2% of the full-size job, and only on the cluster that we launch.
