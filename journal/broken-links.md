# Broken links and slow machines on 400 workers: fetch proxies and hedged requests

**Decision.** A worker with broken links gets no tasks, but keeps its shuffle output, which the others fetch through a third
worker. A late fetch is repeated through such a proxy only if a probe of the link fails. In 0.1, serving shuffle blocks also had
priority over running tasks.

**Since 0.1.** The proxies are in [an optional plugin](resilience-plugin.md), and work through Spark's own block fetcher.
The lower priority of tasks, and opening connections ahead of time, gained nothing when measured on 80 workers, and are gone. So is [that of the compiler](#the-compilers-low-priority-did-harm). [Spark's
speculation under a load cap](load-cap.md) has replaced the speculative attempts of our own that are described below.
HDFS [no longer waits for a time-out](data-node-links.md).

## The problem

100 workers joined their 5 million rows a side each in 67 s, and 16 workers in 58 to 66 s. On 400 workers that code, with
speculative attempts added, did not finish; we stopped it after 250 s. By the network's own count, 56 machines had by then lost
their links to *some* of the others, for seconds or minutes. [The failure detector](surviving-faults.md) changed its set of
excluded workers 84 times, and each change cancelled every running task, 9,656 in all. For 18 s of the map stage, each submission
of the stage lasted 1 to 3 s, while a task needed 3.

Each row below is one run of the [`nightly`](../workloads/README.md) workload with 2 billion rows a side, on the same 400 machines
within 25 minutes. The network was not the same from one run to the next, so the third column matters as much as the second.

| | seconds | most workers excluded at once | a worker's wait for shuffle blocks, in the join stage |
| --- | --- | --- | --- |
| speculative attempts alone | not done in 250 | 48 | |
| and fetch proxies; an excluded worker keeps its output | 113.0 | 21 | 30 of 57 s |
| that, with two tasks at once on each core | 198.0 | 16 | 73 s, summed over both |
| one task; proxy assignments are sticky; any fetch request is repeated after 1 s | 107.4 | 14 | 39 of 61 s |
| requests are repeated only over broken links; serving has priority over tasks | **78.6** | 3 | 12 of 39 s |

## A worker with broken links still has good data

The failure detector had one state for a bad worker, and it meant three things: give the worker no tasks, compute its shuffle
output again, and cancel all running tasks.

| option | why not, or why |
| --- | --- |
| Wait longer before excluding a worker | We had already done that: 15 s at this size. Every shuffle partition needs a block from every worker, so all tasks stood still meanwhile, and the exclusions then came one after another. |
| Once a worker is excluded, keep it out for good (not built) | Fifty machines that fail one after another still stop the job fifty times. |
| A shuffle in two levels, so that each worker talks to 38 peers and not 399 (not built) | It sends nearly every byte twice, and our limit is 1.5 times. |
| Celeborn, or a second copy of the shuffle (not built) | It is another service to run, it also sends every byte twice, and its servers' links can break too. |
| **Fetch through a third worker, only where a link is broken** | Chosen. |

So there are now two states. An *excluded* worker gets no tasks, and that is all. It is *dead* only if its heartbeats stop, or if
no healthy worker reaches it. In the four runs above that had proxies, no worker was ever declared dead.

We found no way to make Spark's shuffle reader do this: it connects on the task's thread, to one peer after another, and its first
failure ends the stage. So 0.1 had a reader of its own, which called Spark's block transfer service for 32 workers at a time. A
proxy is the same call behind Spark's RPC, so we wrote no protocol and no cipher. Spark's reader still took local blocks, huge
blocks, and everything when the failure detector was off.

## One slow machine sets the pace for all

With proxies, the broken links no longer showed in the waits, and yet the waits were most of the stage. We logged every fetch
request that took over a second. On 20 sampled workers, 64 of the 70 requests over 4 s were to **one machine,** whose links were
healthy. Its hypervisor took a fifth of its core, and the thread that serves 399 peers shared the rest with the machine's own task
and the JIT compiler.

Our hedged requests made that worse. Each late request was repeated through up to three proxies, so the slowest machine got the
most requests. We had expected two tasks on a core to hide the waiting, but they doubled the requests again. There were two fixes.

- When a request is late, the reader now probes the port of the worker that has the block. The kernel answers however busy the
  machine is, and a proxy is used only if it does not.
- Tasks and the JIT compiler run at a lower priority than whatever serves other machines, the data node included.

On 16 workers, where no link broke, these two took the job from 58.2, 57.8 and 52.3 s to 48.9, 49.6 and 46.9 s (one set of runs
after the other).

## The compiler's low priority did harm

The JIT compiler's low priority had never been measured alone. [The release audit](runs/audits-0.2.md#the-release-audit-on-virtual-machines) found joins on five one-core workers
that took 55 s at one time and up to 230 s at another. AES-GCM uses the processor's instructions only once the optimising compiler has reached it. Until then the shuffle's
threads took the whole core for about 2 MB a second, and so kept the compiler from running: in one executor, it reached the cipher after 70 s.

Each figure is one run of the same join, of 35 million rows into 235 million, on the same five workers and without a fault.

| | seconds | |
| --- | --- | --- |
| the compiler at nice 10 | 53, 123, 159 | |
| the same, but a thread waits while the cipher is compiled | 60, 55, 60 | It mends only the cipher. |
| **the compiler at the usual priority** | 46, 46, 46 | Chosen. It was not measured on more workers, where each serves more peers. |

We first blamed the hedged requests, since a stalled job makes many. With nearly all of them held back, a job still stalled.

## Speculative attempts of our own

[We had first refused](surviving-faults.md#a-disk-that-hangs) to run slow tasks twice, because it risks the load bound on a guess.
But on 100 workers, half were done 11 s before the last, and an excluded worker leaves its tasks behind. So 0.1 kept the bound by
counting: a worker got a speculative attempt only if all that it might run stayed within 1.6 times the job's average load.

| how to run a second attempt | |
| --- | --- |
| Spark's speculation | It knows nothing of our cap, and copies only running tasks. Most of a slow worker's delay is its queue. |
| Edit the queues inside Spark's scheduler | It would never have to cancel anything, but it rests on the private details of one Spark version. |
| A job for every task, and our own scheduler | It costs milliseconds of the driver's one scheduling thread for each of 5,000 tasks. |
| **A second Spark job for the late tasks; the first result wins** | Chosen. The second attempt of a map task wrote the shuffle itself, since Spark runs a map stage only as a whole. |

These attempts and our reader together made no clear difference on 16 workers: 57.6 and 66.3 s before, and 58.2, 57.8 and 52.3 s
after.

At first a task got a second attempt only once half the workers were idle, and on 400 the last worker still ended 10 s after the
median. From `58c2c2b`, a task that had not begun went to the first idle worker. 16 workers went from 47.6, 44.6 and 42.9 s to
44.0, 42.6 and 40.6 s, but their times had been falling all along. On 400, the last worker ended 9 s and 10 s after the median. So
that change had a reason, but no measured gain.

## Wrong guesses

- *Cancelling running tasks is the largest cost.* One cancellation costs about 2 s a worker. The real cost was their number, and
  the wait before each exclusion.
- *Connections are best opened as early and as fast as possible.* The first wave of broken links followed the moment at which 400
  workers each connected to 399 peers. We spread that over 8 s, and had a suspect probed by 16 executors instead of all. Fewer
  links broke afterwards, but we changed several things at once, and cannot say that this was why.
- *Any worker that can reach the excluded one is as good a proxy as another.* Each change of proxy costs every reader a handshake.
- *A second attempt is as harmless as a rerun.* We use the report of a map task's first attempt, but Spark keeps the output of its
  last. A review showed that a random UDF below the join then fails a query with no fault at all. So only map tasks with a
  deterministic plan got second attempts.

## Not solved in 0.1

- **HDFS has no proxies.** A read or a write pipeline over a broken link waits for 10 s or more. In two later runs, that alone
  took the sampling stage from 4 s to 14 s, in spite of speculative attempts. The next steps would be a separate timeout for
  connections to data nodes, and not waiting for the whole sample.
- **Connecting to 399 peers costs a one-core worker about 5 s,** judging by its first map task: 800 handshakes, and compiling
  their code. A `batch` of jobs pays that once.
- A worker that is really dead still stops everyone until its map tasks have run again.
- A second round's map stage got no speculative attempts, and nor did a submission in which no task had finished yet.
- Proxied bytes travel twice. Neither they nor a losing attempt's bytes are counted in `sent_ratio` or in the loads.
