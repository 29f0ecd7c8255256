# Failovers and restarts: four bugs that fault runs found

**Decision.** The HDFS client asks all name nodes at once which is active. A lack of free space is believed only once it has
lasted. An executor that was launched for an earlier job exits before it registers. A worker that still calls a deposed master is
restarted at once.

[The fault harness](fault-harness.md) found these shortly before 0.1. Each has a test that fails when its fix is taken out.

## A frozen name node cost every process 15 s

Hadoop's client tries the name nodes in turn, and a frozen one still accepts the connection. So the driver waited for one timeout,
and then the executors waited for another.

| option | |
| --- | --- |
| A shorter timeout | It would also fail calls to a name node that is merely busy. |
| Tell the executors which name node is active | That is out of date for a job that waits in the queue, and no help after a failover. |
| Hadoop's `RequestHedgingProxyProvider` | We read it, and did not try it. It sends the call itself to all name nodes, renames too. If the active one answers with an error, such as a missing file, it waits for the frozen one. |
| **Ask all whether `/` exists, and then call the first that answers** | Chosen. It costs one more call for each process and each failover. |

In a replay of the same faults, the job that met the failover went from 51 s to 25, so it had been paying too. The job behind it,
which had missed its time limit, went from 88 s to 44. A call that is already on its way to the frozen name node still waits its
15 s.

## A small join was refused for lack of space after a restart

A name node that has just restarted counts only the data nodes that have reported to it, and cannot say which are still missing.
Our first fix covered only a name node that knew of no data nodes at all.

| option | |
| --- | --- |
| Refuse nothing in safe mode | With three replicas, half the data nodes hold enough HDFS blocks to end safe mode. |
| Refuse nothing while replicas are missing | A large HDFS always lacks some, so nothing would ever be refused. |
| **Believe a lack of space only once it has lasted** | Chosen. It must last for 2 s, or for up to 30 s in safe mode or while replicas are missing. |

The first reading of the free space now decides only whether to predict the result's size. A join that fits waits for nothing, and
a refusal for lack of space on HDFS comes 2 s later. Not covered: a data node that holds no HDFS block and stays away for over
2 s.

## A cluster of five workers reported six

We first looked at how the report counts workers, since an earlier bug had been there. But the count was right, and there *was* a
sixth executor. The master had ordered it for an earlier job, and a network partition had held up the order for two minutes. By
then the next job's driver had the same port, and Spark's driver does not check which application an executor belongs to. It got
no tasks only because it came late.

| option | |
| --- | --- |
| Leave idle newcomers out of the report | That only hides the bug. |
| A random port for each driver | Our range has only 180 ports. |
| Refuse the executor in our plugin | A plugin starts after the driver has counted the executor. |
| **Refuse it in a metrics sink** | Chosen. It is an odd place, but an executor creates its sinks between fetching the driver's settings and registering. |

## Workers kept calling a deposed master

In one run that broke no promise, a job still ended with `TOO_FEW_MACHINES` a minute after all machines had woken from a pause.
The old Spark master had dropped every worker before it stepped down, so its successor inherited none. And a Spark worker only
ever calls its old master again.

Our process supervisor restarted such workers after four checks, 63 s after the pause. It now does so at the first check, if the
worker's own status page names a master other than the active one. With one worker and a killed master, the worker's return went
from 33 s to 15 (one run each).

## A suspected bug that did not exist

Reading the code of [partial aggregates](reports.md) had suggested that a key could be counted twice if a worker's cached groups
were lost. Which keys a bucket defers to the next round depends on its memory, so a recomputed task might defer others. Commit
`ecbeb2a` added a check for that, tested on a made-up task result.

But we could not provoke the bug end to end. With the sample made to miss the hot keys, the cache dropped and all memory taken,
the totals were the same. Under a partial aggregate, buckets had never deferred any key, for that very reason. So the check is
gone. Such a bucket now defers only what [a dry run](bug-r10-no-budgets-under-sparks-operators.md) has decided, which is the same in every attempt.

## Left open

A task fetches Spark's broadcast variables from any worker that has them, excluded or not, and waits 24 s for each. With two such
peers, one job took 73 s against a limit of 90.
