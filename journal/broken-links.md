# Among 400 machines, something is always slow or half connected

**Problem.** 100 workers joined their 5 million rows a side each in 67 s, and 16 in 58 to 66 s. On 400 that code, with backups added, did not
finish: we stopped it after 250 s. By the network's own count, 56 machines had by then lost their links to *some* of the others, for seconds or minutes, and
the lookouts' verdict changed 84 times. Each change cancelled every running task, 9,656 in all. For 18 s of the routing,
a submission lasted 1 to 3 s and a task needed 3.

Each row is one run of `nightly`, 2 billion rows a side, on the same 400 machines within 25 minutes. The network was not the
same from one to the next, so the third column matters as much as the second.

| | seconds | most cut off at once | waiting for blocks, of a worker's join stage |
| --- | --- | --- | --- |
| backups alone | not done in 250 | 48 | |
| and relays, and cut off is not lost | 113.0 | 21 | 30 of 57 s |
| that, with two tasks at once on each core | 198.0 | 16 | 73 s, summed over both |
| one task; relays keep their office; any errand is repeated after 1 s | 107.4 | 14 | 39 of 61 s |
| errands repeated only over broken links; serving comes before tasks | **78.6** | 3 | 12 of 39 s |

## A worker with broken links still has good data

We had one verdict, "cut off", and it meant three things: give it no tasks, make its shuffle output again, cancel everyone.

| option | why not, or why |
| --- | --- |
| Wait longer before a verdict | What we had done before: 15 s at this size. Every bucket needs a block from every worker, so all stood still meanwhile, and the verdicts then came in a stream. |
| Keep a worker out for good once it is cut off | On paper only. Fifty machines that fail one after another still stop the job fifty times. |
| A shuffle in two levels, so that each talks to 38 peers and not 399 | On paper only. It sends nearly every byte twice, and 1.5 times is the limit. |
| Celeborn, or a second copy of the shuffle | On paper only. Another service to run, every byte twice again, and its servers have links too. |
| **Fetch through a third worker, only where a link is broken** | Chosen: `spark/fetch`. |

So there are now two verdicts. A worker that is *cut off* gets no tasks, and that is all. It is *lost* only if it is silent, or if
no sound worker reaches it. In the four runs above that had relays, none was ever lost.

Spark's reader could not be taught this: it connects on the task's thread, one peer after another, and its first failure ends
the stage. Ours calls Spark's block transfer itself, 32 holders at a time, and a relay is the same call behind Spark's RPC, so we
wrote no protocol and no cipher. Spark's reader still takes local parcels, huge ones, and everything where there are no lookouts.

## One slow machine paces all the others

With relays the broken links no longer showed in the waits, and yet the waits were most of the stage. We logged every errand that
took over a second. Of those over 4 s on 20 sampled workers, 64 of 70 were to **one machine**, whose links were sound. Its host took
a fifth of its core, and the thread that serves 399 peers shared the rest with its own task and the compiler.

Our hedging made that worse. Each late errand was repeated through up to three relays, so the slowest machine got the most
requests. Two tasks on a core, which we had expected to hide the waiting, doubled the requests again.

- A late errand now knocks on the holder's port. The kernel answers however busy it is, and only silence calls for a relay.
- Tasks and the compiler run at a lower priority than whatever serves others, the data node included. On 16 workers,
  where no link broke, this and the change above took 58.2, 57.8 and 52.3 s to 48.9, 49.6 and 46.9 s (one set after the other).

## Backups, after all

[We had refused](surviving-faults.md) to run slow tasks twice, as spending the load promise on a guess. But on 100 workers half were
done 11 s before the last, and a worker that is cut off leaves its tasks behind. The promise is kept by counting: a worker gets
a backup only if all that it may run stays within 1.6 times the job's average (`plan/Backups`).

| how to run one | |
| --- | --- |
| Spark's speculation | It knows nothing of our cap, and copies only running tasks. A slow worker's queue is the larger part. |
| Edit the queues inside Spark's scheduler | It would never cancel anything, but rests on the private details of one version. |
| A job for every task, and our own scheduler | Milliseconds of the driver's one thread for each of 5,000 tasks. |
| **A second job for the late tasks; the first result wins** | Chosen. A mapper's backup writes the shuffle itself, since Spark runs a map stage only whole. |

Backups and our reader together made no clear difference on 16 workers: 57.6 and 66.3 s before, and 58.2, 57.8 and 52.3 s after.

At first a task was backed up only once half the workers were spare, and on 400 the last worker still ended 10 s after the median.
Since `58c2c2b` a task that has not begun goes to the first spare worker. 16 workers went from 47.6, 44.6 and 42.9 s to 44.0, 42.6 and 40.6 s,
but their times had been falling all along; on 400 the tail was 9 s and 10 s. So that change is reasoned, and not shown.

## Wrong guesses

- *Cancelling running tasks is the largest cost.* One cancellation costs about 2 s a worker. It was their number, and the wait for each verdict.
- *Connections are best opened as early and as fast as possible.* The first wave of broken links followed the moment at which
  400 workers each greeted 399 peers. They now take 8 s over it, and a suspect is tried by 16 lookouts and not by all. Fewer links broke
  afterwards, but we changed several things at once and cannot say that this was why.
- *Any worker that has just reached the holder is as good a relay as another.* Each new one costs every reader a handshake.
- *A second attempt is harmless, as a rerun is.* The first mapper's report counts, but Spark keeps the last one's output. A review showed that
  a random UDF under the join then fails a query with no fault at all. Only mappers whose plan is deterministic get backups.

## Not solved

- **HDFS has no relays.** A read or a pipeline over a broken link waits out 10 s or more. In two later runs that alone took the profile
  from 4 s to 14 s, backups and all. Next we would give connections to data nodes a time-out of their own, and not wait for the whole sample.
- **Meeting 399 peers costs a one-core worker about 5 s,** judging by its first routing task: 800 handshakes, and compiling their code.
  A `batch` pays that once.
- A worker that is truly lost still stops everyone until its mappers have run again.
- A second round's routing gets no backups, and nor does a submission in which no task has finished yet.
- Relayed bytes travel twice. Neither they nor a losing attempt's are in `sent_ratio` or the loads.
