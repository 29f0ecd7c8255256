# Executors on small workers: one job at a time, and a fast start

**Decision.** In the cluster that evenjoin launches, each worker runs one executor, and jobs get all workers in turn through
Spark's own queue. Executors start from a class-data archive, and compile the cipher early. On one machine, each node has its own
loopback address.

## Jobs take turns

A worker has 4 GiB. Its process supervisor, Spark worker and data node keep 0.24, 0.25 and 0.33 GB resident (with shared pages
counted in each), and the executor gets a heap of 2.1 GB. A second job's executor does not fit.

Dividing the workers or the heaps between jobs would make every job spill, or make its load depend on its neighbours. So Spark's
own queue gives each job all workers in turn, and [`batch`](night.md) is the way to share them. The client waits until every
worker has an executor before it plans, and says how many jobs are ahead. That wait does not count towards the error "too few
machines".

There is one trap: Spark's master drops an application only when its connection closes. A client that is frozen, or without power,
would hold every worker for ever. So while other jobs wait, our master checks that the running one is alive, and gives it 30 s to
answer.

## Where a short job's time goes

The cluster had 16 one-core workers, three one-core coordinators and a four-core client, with authentication and encryption on.
They were shared virtual machines, whose speed drifted by a third within the 20 minutes. The times are of full outer joins, from
the command's start to its commit. The load ratio is the busiest worker's load over the average.

| [workload](../workloads/README.md) and scale | seconds, each run | load ratio |
| --- | --- | --- |
| `nightly` 1, 602 M rows | 23.2, 25.4, 31.5 | 1.08 to 1.10 |
| `uniform` 2, 55 M rows | 24.5, 27.1, 28.3, 31.0, 31.9 | 1.21 to 1.28 |

Of the 24.5 s, the start took 4.3, sampling 2.5, the map stage 2.5, the join stage 14.8 and the commit 0.2. We looked at three
workers in the last run. The executor used 13 to 18 s of CPU, **half of it in the JIT compilers,** and about 4 s in the task's own
thread. The data node used 1.5 to 3.2 s. The fastest of the three was idle 45% of the time, and the slowest 14%. So a job of this
size is mostly warm-up and waiting.

| tried on `uniform` 2 | seconds | the runs beside it | |
| --- | --- | --- | --- |
| no class-data archive | 36.0 | 31.0, 31.9 | **archive kept** |
| the cipher's classes compiled early | 22.3 | 24.5, 27.1 | **kept** |
| that, and the whole heap from the start | 25.6 | 22.3 | not kept |
| that, the serial collector and huge pages | 23.5 | 22.3 | not kept |
| less inlining | 29.7 | 31.0, 31.9 | within the drift |

These are single runs, so only the archive's gain is beyond doubt. On one machine, it cut an executor's CPU for a tiny job from
16.4 and 16.6 s to 11.6 and 11.7 s.

The flag for the cipher also rests on a CPU profile. The shuffle's threads had 29% of the Java samples, and the JVM uses the
processor's AES-GCM instructions only after thousands of calls. AES-CTR would be cheaper, but does not authenticate. TLS through
BoringSSL needs certificates, and was not tried.

## The class-data archive

It is made from a list of classes that we ship, as the JDK's own archive is. A training run on each machine would miss the classes
for the network and for HDFS, and learning from real executors would leave the first job slow. The archive holds only the
libraries, which come first on the class path, so it stays valid when our jars are rebuilt. It costs 25 to 37 s on one core, once,
and 180 MB. Our first list made Java 17 crash under the flight recorder; leaving out the lambda forms cured that.

## Many nodes on one machine

Each node gets its own loopback address, rather than its own ports. So Spark and HDFS see different hosts, as they would in
production, and `cluster up` runs the same `evenjoin node` command as a real machine does. Two things stood in the way.

- Linux sends from 127.0.0.1, whatever address a process listens on, and the name node believes the sender's address. So a socket
  factory binds each outgoing connection to the node's own address.
- A data node wants one port on `localhost`. So each node gets a hosts file in which that name is its own address.
