# Batches of jobs: sharing a cluster fairly, and predicting the finish

**Decision.** `evenjoin batch` runs its jobs in one Spark application, with a fair-scheduler pool for each job. A second run skips
what is already committed. The expected finish takes a job's time to be proportional to its input bytes, plus a constant of 10 MB
for each core.

## The problem

`batch` made four promises that no test checked: a giant job starves no other, one failure stops nothing else, a second run redoes
nothing, and the expected finish is useful. We tried each as a user would.

    harness/night generate --cluster C --scale 0.03 --giant 2
    harness/night batch calm --cluster C
    harness/night verify calm --cluster C

These are the commands of 0.1, whose night had nothing to [share](shared-joins.md). All figures are single runs of its 60 jobs, on four one-core workers of a busy machine. The giant job has half of all input
bytes. [The benchmarks](runs/benchmarks-0.1.md#on-400-machines) have such a batch on separate machines.

## Does the giant starve the others?

We feared that Spark's fair pools would do nothing, since [the placement of 0.1](placement.md) pinned each task to its workers.
But they work. Spark offers a free core to the pools in order of their running tasks, and the first pool that has a task placed
there takes it.

| with the giant first, and three jobs at a time | small jobs that ended before it | it ended after | all 60 ended after |
| --- | --- | --- | --- |
| one pool: first come, first served | 1 | 26 s | 62 s |
| **a pool for each job** | **12; in another run, 14** | 42 s | 73 s |
| that, weighted by 1 / size | 16 | 39 s | 72 s |

- **Fair pools do not give equal time.** Spark counts running tasks, not their time, and pre-empts none. Between two stages of a
  small job the giant takes every core, and the next stage waits for those tasks to end. Small jobs ran at a third to a half of
  the pace that they have alone, where equal shares would give two thirds.
- **Weights** should save each stage one of those waits. But the gain was within the noise, and they need classes that Spark keeps
  private.
- **Equal time** would need cores kept idle for a job that has nothing to run yet, or two tasks a core with half of the memory
  each. Either delays the end of the batch, which is what has the deadline. We built neither.
- One pool ended the batch sooner in this run. But runs of one build differed by more than that (73 and 89 s), so we cannot say
  that it does in general.

An integration test runs four small jobs beside a giant of thousands of tasks. With one pool it fails, because none of them ends
first.

## What fell short

| we found | now |
| --- | --- |
| A job with `--overwrite`, which any job that runs every night has, was redone by a second run of the batch. | It is skipped if its output holds this very join of these very files. `join --overwrite` still always joins. |
| When the Spark master dropped the application, `join` submitted it again, but `batch` gave up its remaining jobs. | It submits what is left, up to twice. |
| A job's monitor listened to every task of the application. One job's missing HDFS block would have failed the other jobs. | It listens only to its own stages. |
| On a second run, committed jobs that were listed behind a running one counted as waiting, and as work still to do. | They are confirmed first. |
| A run begun at 06:10 was reported as almost 24 hours "before the deadline" of 06:00. | The deadline is shown with its day. |
| A failure at midnight was thousands of lines up in the log by morning. | Failures are repeated at the end. |

We then ran one batch under four faults. It lost a worker, and its coordinator. The master dropped it, because its driver was
frozen while another job waited. At last its driver got SIGKILL. No job failed because of the worker or the coordinator. The
second run did 9 jobs and confirmed 51, and all 60 results were verified.

## The expected finish

We recorded the progress of each batch, and compared several rules with its real end. The table has the error in the predicted
length of the whole batch, at a quarter, a half and three quarters of the way. Plus means too late.

| a job's time is taken to follow | giant first | giant first, weighted pools | giant last |
| --- | --- | --- | --- |
| its bytes (the first rule) | -34%, -13%, -6% | -36%, -18%, -10% | +223%, +115%, +87% |
| nothing: all jobs are alike | +188%, +137%, +34% | +103%, +81%, +15% | +58%, +5%, -9% |
| the mix of those two that best fits the batch so far | -32%, +64%, +5% | +24%, +49%, -2% | +81%, +11%, -7% |
| **its bytes, plus 10 MB for each core** | **+11%, +31%, +12%** | **0%, +15%, +2%** | **+108%, +39%, +21%** |

Bytes alone predict too early a finish while a giant runs, which is the worse way to be wrong. We expected the fitted mix to win.
But until the giant ends, finished jobs and finished bytes advance in step, so the fit swings with the noise. The rule with a
constant has no state, and errs on the late side.

Its 10 MB were chosen on these same runs, from 5, 10, 20 and 40, so the last row flatters it. An earlier batch on 32 machines
suggests nearer 70 MB. For jobs of production size, with 3 GB a core, the constant hardly matters. These batches last a minute, so
much of the early error is the executors warming up.

No rule here knows that a join's result may be far larger than its inputs.
