# One executor a worker, and starting it fast

## Jobs take turns

**Problem.** A worker has 4 GiB. Its node, Spark worker and data node keep 0.24, 0.25 and 0.33 GB resident (shared pages
counted in each), and the executor gets a heap of 2.1 GB. A second job's executor does not fit.

Splitting the workers between jobs, or each heap, would make every job spill or its load depend on its neighbours. So
Spark's own queue gives each job all workers in turn, and `batch` is the way to share them. The client waits until every
worker has an executor before it plans, and says how many jobs are ahead; that wait is not "too few machines".

The trap: Spark's master drops a job only when its connection closes. A frozen client, or one without power, would hold
every worker for ever. `EvictingMaster` asks the holder for a sign of life while others wait, and gives it 30 s.

## Where a short job's time goes

16 one-core workers, three one-core coordinators, a four-core client, on shared virtual machines whose speed drifted by
a third within the 20 minutes; secret and encryption on. Full outer joins, from the command's start to its commit:

| workload | seconds, each run | load ratio |
| --- | --- | --- |
| `nightly` 1, 602 M rows | 23.2, 25.4, 31.5 | 1.08 to 1.10 |
| `uniform` 2, 55 M rows | 24.5, 27.1, 28.3, 31.0, 31.9 | 1.21 to 1.28 |

The 24.5 s were: start 4.3, profile 2.5, route 2.5, join 14.8, commit 0.2. In the last run, on three workers, the executor
used 13 to 18 s of CPU, **half of it in the JIT compilers** and about 4 s in the task's own thread; the data node 1.5 to 3.2 s.
The fastest of the three was idle 45% of the time and the slowest 14%. At this size a job is warm-up and waiting.

| tried on `uniform` 2 | seconds | beside it | |
| --- | --- | --- | --- |
| no archive of classes | 36.0 | 31.0, 31.9 | **archive kept** |
| the cipher's classes compiled early | 22.3 | 24.5, 27.1 | **kept** |
| that, and the whole heap from the start | 25.6 | 22.3 | no |
| that, the serial collector and huge pages | 23.5 | 22.3 | no |
| less inlining | 29.7 | 31.0, 31.9 | within the drift |

Single runs, so only the archive's gain is beyond doubt: on one machine it cut an executor's CPU for a tiny job from
16.4 and 16.6 s to 11.6 and 11.7 s. The cipher's flag rests on a profile too: the shuffle's threads had 29% of the Java
samples, and AES-GCM reaches the processor's instructions only after thousands of calls. AES-CTR would be cheaper, but
does not authenticate. TLS through BoringSSL needs certificates, and was not tried.

**The archive** is made from a list of classes that we ship, as the JDK's own is. A training run on each machine would
miss the network's and HDFS's classes, and learning from real executors would leave the first job slow. It holds only the
libraries, which come first on the class path, so it outlives a rebuild of our jars. It costs 25 to 37 s on one core, once,
and 180 MB. Our first list made Java 17 crash under the flight recorder; leaving out the lambda forms cured that.

## Many nodes on one machine

Each node gets its own loopback address rather than its own ports, so Spark and HDFS see different hosts, as they would
in production, and `cluster up` runs the same `evenjoin node`. Two things stood in the way. Linux sends from 127.0.0.1
whatever address a process listens on, and the name node believes the sender's: hence `OwnAddressSockets`. And a data
node wants one port on `localhost`, so each gets a hosts file in which that name is its own address.
