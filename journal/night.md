# A night of jobs

**The problem.** `batch` made four promises that no test held: a giant starves nobody, one failure stops nothing else, a second
run redoes nothing, and the expected finish means something. We tried each as its user would.

    harness/night generate --cluster C --scale 0.03 --giant 2
    harness/night batch calm --cluster C
    harness/night verify calm --cluster C

All figures are single runs of these 60 jobs, on four one-core workers of a busy machine. The giant has half of all input bytes.
[The benchmarks](../docs/benchmarks.md) have the night on separate machines.

## Does the giant starve the others?

We feared that Spark's fair pools would do nothing, since our placement names the workers of each task. They work: Spark offers a
free core to the pools in order of their running tasks, and the first that has a task placed there takes it.

| with the giant first, three at a time | small jobs that ended before it | it ended after | all 60 |
| --- | --- | --- | --- |
| one pool: first come, first served | 1 | 26 s | 62 s |
| **a pool for each job** | **12; in another run, 14** | 42 s | 73 s |
| that, weighted by 1 / size | 16 | 39 s | 72 s |

- **Fair is not equal.** Spark counts running tasks, not their time, and pre-empts none. Between two stages of a small job the giant
  takes every core, and the next stage waits for those tasks to end. Small jobs passed at a third to a half of their pace alone,
  where equal shares would give two thirds.
- **Weights** should save a stage one of those waits. The gain was within the noise, and they need classes that Spark keeps private.
- **Equal time** needs cores kept idle for a job that has nothing to run yet, or two tasks a core with half of the memory each. Either
  delays the night's end, which is what has the deadline. We built neither.
- One pool ended the night sooner in this run. Runs of one build differed by more than that (73 and 89 s), so we cannot say that it does.

`SharedClusterIT` runs four small jobs beside a giant of thousands of tasks. With one pool it fails: none of them ends first.

## What fell short

| we found | now |
| --- | --- |
| A line with `--overwrite`, as a job that runs every night has, was redone by every second run. | It is skipped if its output holds this very join of these very files. `join --overwrite` still always joins. |
| When the master dropped the application, `join` submitted it again, and `batch` gave up the rest of the night. | It submits what is left, up to twice. |
| A job's watchdog heard every task of the application. One job's lost block would have failed its neighbours. | It hears its own stages. |
| On a second run, committed jobs behind a running one counted as waiting, and as work ahead. | They are confirmed first. |
| A run begun at 06:10 was almost 24 hours "before the deadline" of 06:00. | The deadline is shown with its day. |
| A failure at midnight was thousands of lines up by morning. | Failures are repeated at the end. |

One night then lost a worker, its coordinator, its turn (the driver was frozen while another job waited) and at last its driver, by
SIGKILL. No job failed for the worker or the coordinator. The second run did 9 jobs and confirmed 51, and all 60 verified.

## The expected finish

We recorded each night's progress, and held several rules against the real end. Errors in the whole night's length, at a quarter,
a half and three quarters of it; plus is too late:

| a job's time follows | giant first | giant first, weighted pools | giant last |
| --- | --- | --- | --- |
| its bytes, as before | -34%, -13%, -6% | -36%, -18%, -10% | +223%, +115%, +87% |
| nothing: all are alike | +188%, +137%, +34% | +103%, +81%, +15% | +58%, +5%, -9% |
| the mix of the two that fits the night so far best | -32%, +64%, +5% | +24%, +49%, -2% | +81%, +11%, -7% |
| **its bytes, plus 10 MB for each core** | **+11%, +31%, +12%** | **0%, +15%, +2%** | **+108%, +39%, +21%** |

Bytes alone promise too much while a giant runs, which is the worse way to be wrong. We expected the fit to win, but until the giant
ends, jobs and bytes advance in step, and it swings with the noise. The constant has no state and errs late. Its 10 MB were chosen on
these same nights, from 5, 10, 20 and 40, so the last row flatters it; an earlier night on 32 machines suggests nearer 70 MB.
For jobs of production's size, 3 GB a core, it hardly matters. Much of the early error is the executors warming up, in nights of a minute.

No rule here knows that a join's result may be far larger than its inputs.
