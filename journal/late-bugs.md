# Four late bugs, and one that was none

[The promises](../docs/promises.md) numbers them. Each has a test that fails when its fix is taken out.

## A frozen name node costs every process 15 s (bug 20)

Hadoop's client tries the name nodes in turn, and a frozen one accepts the connection. The driver paid one time-out, and then the executors another.

| option | |
| --- | --- |
| A shorter time-out | It would also fail calls to a name node that is merely busy. |
| Tell the executors which is active | Out of date for a job that waits for its turn, and no help after a failover. |
| Hadoop's `RequestHedgingProxyProvider` | Read, not tried. It sends the call itself to all, renames too. If the active one answers with an error, such as a missing file, it waits for the frozen one. |
| **Ask all whether `/` exists, then call the first that answers** | Chosen: `ActiveNameNode`. One more call for each process and each failover. |

In seed 902's episode 7, the job that met the failover went from 51 s to 25, and the one behind it from 88 s to 44. The first had been
paying too. A call that is already on its way to the frozen one still waits its 15 s.

## Too little free space after a restart (bug 19)

A name node cannot say which data nodes it has not heard from yet. The first fix covered only one that knew of none.

| option | |
| --- | --- |
| No limit in safe mode | With three copies, half the data nodes hold enough blocks to end it. |
| No limit while copies are missing | A large HDFS always lacks some, so nothing would ever be refused. |
| **Believe a lack only once it has held** | Chosen: `FreeSpace`. For 2 s, or for up to 30 s in safe mode or while copies are missing. |

The first reading now only decides whether to predict the size. A join that fits waits for nothing; a refusal for lack of room on HDFS comes 2 s
later. Not covered: a data node that holds no block and stays away for over 2 s.

## The sixth worker (bug 18)

We looked in `Attendance`, since bug 14 had been there. The count was right: there *was* a sixth executor. The master had ordered it for
an earlier job, a partition held the order up for two minutes, and by then the next driver had the same port. Spark's driver does not ask
whose an executor is. Nothing kept tasks from it but its late arrival.

| option | |
| --- | --- |
| Leave idle newcomers out of the report | Hides it. |
| A random port for each driver | There are 180. |
| Refuse it in our plugin | A plugin starts after the driver has counted the executor. |
| **Refuse it in a sink of metrics** | Chosen: `StrayCheck`. An odd place, but Spark makes sinks between fetching the driver's settings and registering. |

## Workers that call a deposed master (bug 22)

The replay of seed 902 broke no promise, yet one job ended `TOO_FEW_MACHINES` a minute after all machines had woken from a pause. The old master
had dropped every worker before it stepped down, so its successor inherited none, and Spark's worker only ever calls its old master again.
`Membership` restarted them after four looks, 63 s after the pause. It now does so at the first, if the worker's own page names another master.
With one worker and a killed master, its return went from 33 s to 15 (one run each).

## The report that could not be wrong

Reading `Folds` had suggested that a lost cache could count a key twice, since which keys a bucket passes on depends on its memory. `ecbeb2a` added a
check, tested on a made-up outcome. Provoking it end to end failed: with a blinded profile, the cache dropped and all memory taken, the totals
were the same. A fold's buckets had never passed on any key, [for that very reason](reports.md). The check is gone, and
`foldsAgainWhatALostWorkerHadCached` now fails if one does.

## Left open

A task fetches Spark's broadcasts from any worker that has them, cut off or not, and gives each 24 s. With two such peers, a job of seed 902 took
73 s against a limit of 90.
