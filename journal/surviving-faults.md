# Surviving faults: failure detection, timeouts and hung disks

**Decision.** Executors probe each other's ports, and the driver stops using a frozen or partitioned worker in about 7 s, without
killing it. The HDFS client avoids that worker's data node too. One monitor, with one clock, fails a job that has too few
machines, so that it never hangs.

**Since 0.1.** The failure detector and the HDFS client are [an optional plugin](resilience-plugin.md). [Spark's own
recovery](load-cap.md) has replaced our resubmitting of stages, and the majority rule holds only where it is set, as the command
line does.

## The problem

We have two requirements. A minority of machines that is killed, frozen or partitioned may cost a job its fault-free time again,
plus 60 s. And too few machines must be an error within two minutes. [The fault harness](fault-harness.md) measured both on 5 or 7
workers, first with Spark's defaults, and then with what this entry describes:

| fault | Spark's defaults | 0.1 |
| --- | --- | --- |
| workers partitioned from the other workers only | hung until killed at 300 s | 47 s |
| one worker without power, another frozen while padding | 193 s | not repeated |
| three of seven frozen during the map stage | not run | 36 s and 51 s |
| three of seven lost in turn: without power, partitioned from its peers, receiving nothing | not run | 44 s |
| all workers partitioned | not run | exit code 4 after 81 s |
| the only coordinator (Spark master and name node) loses power for 6 to 17 s, near the commit | exit code 4 | committed after 64 to 68 s |

These are whole commands, each a single run under a different schedule, on an overloaded machine where a job without faults took
13 to 30 s. [The audits of 0.1](runs/audits-0.1.md) have the evidence from the full fault runs.

## Detecting failed workers

**Shorter timeouts** were the obvious answer, and we set some. But Spark kills an executor that misses its heartbeat timeout, so
that cannot go much below 30 s on a one-core worker that collects garbage. Seven of sixteen workers failing in turn would pay it
seven times. Nor does Spark notice a worker that has lost only its peers, since that one still sends heartbeats.

**Blaming workers by their fetch failures** was our first plan for those. But a fetch failure comes only after the timeouts,
implicates both ends alike, and makes Spark drop the shuffle output of the healthy end. We did not build it.

**A failure detector** is what we built. Each executor probes two random peers a second, and the current suspects. A probe is a
TCP connection, which the two kernels make without either JVM's help, so a busy worker never looks partitioned. The driver
excludes the workers with the most broken links, until the rest can all reach each other. A frozen process does answer probes, and
is found by its missing heartbeats. Both take about 7 s.

We can decide that quickly because an exclusion is cheap to undo. The worker gets no tasks and its shuffle output is computed
again, but it is not killed. Each false alarm doubles the delay before that worker is excluded again. Among hundreds of workers
even that was too costly, so we later [separated *excluded* from *dead*](broken-links.md).

## HDFS recovers more slowly than Spark

The name node keeps offering any data node that it hears from, and a client forgets a bad one with each new file. With two of five
workers partitioned from the others, five write pipelines in six cross the partition, at 15 to 25 s each.

- HDFS's favoured nodes steer only writes, and need the list of data nodes, which only a superuser may see.
- A socket factory that refuses bad hosts cannot steer a pipeline's second hop, and does harm when it is wrong.
- **So we intercept the client's calls to the name node.** For reads, excluded machines are sorted last. For writes, a pipeline
  that has one is handed back. When that is wrong, it costs only balance.

A killed task must also free its core, even if it is blocked in HDFS. So cancelling interrupts it, and its file is closed on
another thread.

## A job must never hang

A thread inside Hadoop's retries cannot always be interrupted. So the job runs on a thread of its own, under a job monitor that
can abandon it. That raised a new danger: a job is reported as failed, and its abandoned thread commits later. A commit latch
prevents it, by letting either the commit or the failure happen, but not both.

## One clock for "too few machines"

With 1 of 5 workers left, a job that had waited in the master's queue failed only after 145 s. Each phase had a timeout of its
own, and counted the workers again. By the time the job got its executors, one worker was all that it had ever had, and so was a
majority. It then retried writes that a single data node cannot take. Reading the footers, before the queue, had no timeout at
all.

| option | why not |
| --- | --- |
| Shorter timeouts, so that their sum fits | A restart of the only coordinator needs most of the 60 s in any one phase. |
| One deadline for whatever is missing | The same: the name node, then the workers, then the executors return, each within its own timeout. |
| A majority of all workers that the master remembers, which it does for an hour | A cluster that has really shrunk would refuse work for that hour. |
| **One quorum for the whole command, which also counts workers lost in the minute before** | Chosen. |

Until the job has executors, the count comes from the Spark master. In five tests without a majority (killed, frozen or
partitioned), the running jobs ended after 65 to 76 s and the queued ones after 61 to 84 s, of which up to 20 s are the master's
own timeout. The command was `faults run --seed 1201 --scenarios MAJORITY --episodes 6`, with the harness of `4c07d91`.

The first such run found a second clock. The stage supervisor of 0.1 held tasks back from a minority of the workers, but gave up a
few seconds before the job monitor did. In those seconds two workers of five finished the job, at 2.76 times the average load. We
made it wait longer than the monitor.

## A disk that hangs

A worker whose disk hangs answers probes and sends heartbeats, but its tasks never end. We rejected the first two options without
building them.

- Running slow tasks twice would risk the load bound on a guess.
- Timing a forced write every second would accuse a disk that is merely saturated, and would flush it during the job.
- **A disk probe forces one byte only while the executor is idle,** and counts only idle seconds against it. If the write hangs,
  the executor stops its heartbeats to the failure detector, which the driver already knows how to treat. With one of three
  workers' file systems frozen in the middle of a stage, a 13 s job took 36 s and 34 s, and the result was verified.

That saved only the job that was running. The next job had no executor on that machine, and so did not exclude it, while its data
node went on sending heartbeats. Each file waited for a timeout, and a 9 s job was not done after 300 s. So the machine's own
process supervisor runs the same probe, and ends its daemons. The same job then took 60 s, its wait in the queue included. We
could instead have had each job avoid the machines where it has no executor, but every other HDFS writer would have stayed slow.

A worker that cannot even create an executor's folder was asked by the master 7,834 times during one 17 s job, and each job waited
30 s for it. A job now asks the missing workers whether this is their first try to start its executor. And such a worker leaves the cluster until it
can create the folder.

## Wrong guesses

- *Submitting a stage again is always safe.* Each new submission resets Spark's count of failures, so a task that kills every
  executor it lands on ran for ever. We added a count across submissions. Also, one executor in a crash loop cancelled everyone's
  tasks each time that it died, until we limited that to the loss of a worker that had tasks.
- *What works on our cluster works on a stock one.* There, our classes come through `spark.jars`, which Spark's RPC cannot see.
  The driver's first reply to a heartbeat dropped the executor's connection, and every executor died within a second.
- *Each job can time its own wait.* Jobs in a queue then found out one after another that a majority was gone, and the second took
  184 s. Letting the clock run in the queue was only half of the answer; the other half is
  [above](#one-clock-for-too-few-machines).
- *One new attempt is enough for full disks.* With two of five disks full, the second showed only in the job's second attempt, and
  failed it. There is now one more attempt for each worker that has been excluded.
- *An interrupted thread was asked to stop.* When two disks hung during an Iceberg commit, the job ended as "interrupted", though
  nobody had interrupted it. We never found which library set the flag. Now only the commit latch says whether a job was stopped.
- *Executor ids are never reused.* A master that has restarted counts on from the highest id that survived. The failure detector
  would have probed a new executor at the address of the old one with that id, so it now forgets an id together with its executor.

## Not covered in 0.1

- A task that is stuck while its disk still takes writes, as on one bad sector, holds up the job unless it gets a speculative
  attempt.
- A worker that is declared dead loses its shuffle output, even if it is back a second later.
- A queued job sees only what the master sees. If most workers have lost only each other, it finds that out when it gets its
  executors, and only then starts its timeout.
