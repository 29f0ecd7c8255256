# A job that outlives its machines

**Problem.** A minority that is killed, frozen or cut off may cost a job its calm time again plus 60 s, and too few
machines must be an error within two minutes. The fault harness measured, on 5 or 7 workers, with Spark's
defaults and then with what follows:

| fault | defaults | now |
| --- | --- | --- |
| workers cut only from the other workers | hung until killed at 300 s | 47 s |
| one worker without power, another frozen while padding | 193 s | not repeated |
| three of seven frozen while routing | not run | 36 s and 51 s |
| three of seven lost in turn: power, peers only, deaf | not run | 44 s |
| all workers cut off | not run | exit code 4 after 81 s |
| the only coordinator loses power for 6 to 17 s, near the commit | exit code 4 | committed after 64 to 68 s |

These are whole commands, each a single run under a different schedule, on an overloaded machine where a calm job took 13
to 30 s. `docs/promises.md` has the campaign's figures.

## Finding the lost

**Shorter time-outs** were the obvious answer, and we set some (`FaultSettings`). But Spark kills an executor that misses
its time-out, so that cannot go much below 30 s on a one-core worker that collects garbage; and seven of sixteen failing
in turn would pay it seven times. Nor does it see a worker that has lost only its peers, since that still sends heartbeats.

**Blaming by fetch failures** was our first plan for those. A failure comes only after the time-outs, names both ends
alike, and makes Spark drop the shuffle output of the healthy end. We did not build it.

**Lookouts** (`spark/lookout`) instead knock on two random peers a second, and on the suspects. A knock is a TCP
connection, which kernels make without either JVM's help, so a busy worker never looks cut off. The driver removes the
workers with the most broken links until the rest can all reach each other. A frozen process does answer knocks, and is
found by its silence. Both take about 7 s. We can be that hasty because the verdict is cheap to take back: the worker
gets no tasks and its shuffle output is made again, but it is not killed. Each false alarm doubles that worker's grace.
Among hundreds that was not cheap enough, and [the verdict is now two](broken-links.md).

## HDFS is the slower half

The name node keeps offering a data node that it hears from, and a client forgets a bad one with each new file. With two
of five workers cut from the others, five pipelines in six cross the cut, at 15 to 25 s each.

- Favoured nodes steer only writes, and need the list of data nodes, which only a superuser may see.
- A socket factory that refuses bad hosts cannot steer a pipeline's second hop, and is harmful when it is wrong.
- So `Detours` stands between the client and the name node. It sorts avoided machines last for reads, and hands back a
  pipeline that has one. When it is wrong, it costs only balance.

A killed task must also let go of its core. Cancelling interrupts it, and its file is closed on another thread.

## Never a hang

The job runs on its own thread under a `Watchdog`, because a thread inside Hadoop's retries cannot always be interrupted.
That raised a danger of its own: a job reported as failed, whose abandoned thread later commits. The `Gate` settles it.

## One clock

With 1 of 5 workers left, a job that had waited its turn failed only after 145 s. Each phase had a patience of its own, and
counted the workers anew: by its turn, one worker was all that the job had ever had, and so a majority. It then retried
writes that one data node cannot take. Reading the footers, before the queue, was on no clock at all.

| option | why not |
| --- | --- |
| Shorter patiences, so that their sum fits | A restart of the only coordinator needs most of the 60 s in any one phase. |
| One deadline for whatever is missing | The same: the name node, then the workers, then the executors return, each in good time. |
| A majority of all that the master remembers, which is an hour | A cluster that has really shrunk would refuse work for that hour. |
| **One `Quorum` for the command, which also counts workers lost in the minute before** | Chosen. |

The master is its witness until the job has executors. In five episodes without a majority (killed, frozen, cut off), the
running jobs ended after 65 to 76 s and the queued ones after 61 to 84 s, of which up to 20 s are the master's own time-out
(`faults run --seed 1201 --scenarios MAJORITY --episodes 6`, with the harness of `4c07d91`).

The first run of that seed found a second clock. The roster holds tasks back from a minority, and gave up a few seconds before the
watchdog did: in that gap two workers of five finished the job, at 2.76 times the average load. It now outlasts the watchdog.

## A disk that hangs

Its worker answers knocks and sends reports, and its tasks never end. We chose without building the first two:

- Running slow tasks twice would spend the load promise on a guess.
- Timing a forced write every second would accuse a disk that is merely saturated, and flush it under the job.
- So `DiskProbe` forces a byte only while the executor is idle, and counts only idle seconds against it. The lookout then falls
  silent, which the driver already knows how to treat. With one of three workers' file systems frozen in mid-stage, a 13 s job
  took 36 s and 34 s, and the result verified.

That saved only the job that was running. The next had no executor there and so no verdict, while the data node's heartbeats
went on: each file waited out a time-out, and a 9 s job was not done after 300 s. So the node itself runs the same probe, and
ends its daemons (`HungDisk`); the same job then took 60 s, its wait for its turn included. Having each job avoid workers without an executor would have left every other writer to crawl.

A worker that cannot even make an executor's folder was asked by the master 7,834 times during one 17 s job, and each job
waited 30 s for it. A job now asks the missing workers whether they are on their first try, and such a worker leaves until it can.

## Wrong guesses

- *Placing a stage anew is always safe.* Each new submission resets Spark's count of failures, so a task that kills every
  executor it lands on ran for ever. `Setbacks` ends that. And one executor in a crash loop cancelled everyone's tasks
  each time that it died; now only the loss of a worker that had tasks does.
- *What works on our cluster works on a stock one.* There our classes come through `spark.jars`, which Spark's RPC cannot
  see. The first answer to a lookout dropped the executor's connection, and every executor died within a second.
- *Each job can time its own patience.* Jobs in a queue then found out one after another that a majority was gone: the
  second took 184 s. Letting the clock run in the queue was only half of the answer; see above.
- *One new attempt is enough for full disks.* With two of five full, the second showed only in the second attempt, and failed the
  job. There is now one more attempt for each worker that has been set aside.
- *An interrupted thread was asked to stop.* When two disks hung under an Iceberg commit, the job ended as "interrupted", though nobody
  had. We never found which library set the flag. Now only the gate says whether a job is stopped.
- *An executor's id is its own.* A master that has restarted counts on from the highest survivor. The lookouts would have knocked
  at the new executor's former address, so they now forget an id with its executor.

## Not covered

A task that is stuck while its disk still takes writes, as on one bad sector, holds the job unless it gets a backup. A verdict of
"lost" drops that worker's shuffle output even if it is back a second later. A queued job sees only what the master sees: if most workers have
lost only each other, it finds that out at its turn, and takes its own patience then.
