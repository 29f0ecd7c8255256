# Each executor counts its own load

**Decision.** An executor counts the tasks of a stage that it has taken, and declines one that would bring it above 1.15 times the average,
in rows or in bytes, for the stage or for the job so far. Each time that a task is declined its cap rises, up to 1.7: at once on a small cluster, and in six steps on a large one. If a stage does nothing but
decline, the driver submits it again for the workers that are live, and after `placementWaitSeconds` of that it lifts the cap.

**Since then.** [The cap rises with the idle cores](rising-cap.md) and not with declines, and the driver counts the load. [The cap is no longer lifted](bug-r12-cap-lifted-beside-other-jobs.md).

## The problem

[Before](load-cap.md), the driver kept every worker's load, from events on Spark's listener bus, and each task carried a list of the executors that had to decline it.

- The bus is as late as the application's slowest listener. With one that slept 300 ms and a lost executor, a join of 4 s took 437.
- Every task preferred one executor. While another job held one core of four, each stage sat out Spark's locality wait: 22 s, where stock Spark took 7.
- A worker that ran none of a job's tasks for 3 s counted as away. Four writes at once under the fair scheduler then reached a load ratio of 3.16.

## Options

| | why not, or why |
| --- | --- |
| The same picture, read from Spark's scheduler at each launch | Exact, but the decision stays a side effect of serialising a partition. Not built. |
| A count of tasks: an even part and a quarter more | A worker of one core has two tasks, so it could take over nothing, and three of four workers could never finish. Not built. |
| Two caps, 1.2 and then 1.6 | The first worker to be asked jumps to the second cap. Simulated on 400 workers: up to 1.44, where the aim is 1.25. |
| **A cap that rises in steps** | The task goes to one of the least loaded among the free workers. The same simulations end at 1.19 or less. |

Those simulations raise the cap only when every worker has declined. Real tasks reach the last cap within 0.6 s, so on machines of unequal speed the
ratio is **1.15 to 1.5, where it was 1.1**. We chose time over the aim of 1.25: a fast worker no longer waits for a slow one. The promise is 2.

An executor cannot tell slow peers from lost or busy ones, so the driver still watches for a stall. It reads the running attempts from Spark's
scheduler five times a second, and changes nothing there. A stalled stage is cancelled for 200 ms. That lets jobs exchange their workers, since the
fair scheduler gives a freed core back to the job that had it.

## What failed

- **"Some worker always has room."** That holds in each measure, but not in all at once: each may have room only on another worker. Our simulation had hidden this by lifting
  the cap, where it used to fail. With its assertion back, one adversarial join in 320 had such a task, and a real job would have gone on with no cap. The last resort is now
  `LoadCap.admitsOnBalance`, which adds the measures up. It bounds their sum and not each, and it has run only in the simulation.
- **A hang.** Spark's list of a pool's stages leaves out those with no task left to start, so a stall of a stage's last task went unseen. A calm job of a
  fault run declined one task over 400 times. The driver now walks the pool itself, and a task that was declined 1,800 times runs anywhere.
- **Preferred hosts.** Spark offers a task to its own hosts first, so one that they decline comes back to them. On 200 workers two scan tasks went round like that
  until the rest had ended, and the stage took 18 s instead of 9. Now each task prefers one host, and no host more than its even part. The price is that
  under a locality wait, a busy host delays a scan once, where Spark would read another replica.
- **Speculation.** With tasks of 2/3 and 1/3 of a core's load, no worker of one core had room for a second attempt of the larger. Such workers now get equal tasks, and the last
  cap went from 1.6 to 1.7. A test still hung: Spark offers a speculative attempt to each host only once, so on four workers it ran out of hosts before its cap had risen.
  Hence a step for every 32 workers.
- **A cap on the whole load alone.** Where products outweigh everything, one worker took nearly all the buckets. The rows that a stage reads have a cap of their own.

## The two seeds that broke the bound

[Seed 1000468](load-bound.md#the-search) passed with the new rule. Seed 1000725 got worse, at 2.89, and was no matter of placement: under a band, a hot key's tiles were
halved by rows and pairs but not by bytes, so 75 rows of which 53 were wide stayed in one tile. With that mended, the 400 climbs from seed 1000400 on, which include both, end at a median of 1.40 and at most 1.83:

    mvn test -pl core -Dtest='WorstLoadTest#hill*' -DfirstSeed=1000400 -Dcases=400 -Dsteps=15

## What is left

If other jobs hold more than about 40% of the workers, the rest cannot finish under the cap. The join then waits once for `placementWaitSeconds`, gives up the
bound, and says so in its report. We looked at that again, and kept it. The only way to keep the bound is to wait for those workers, for as long as another job likes, with our own cores
idle; two jobs that each hold half of the workers could wait for each other. The bound is there to save time, and the workers that we do get still share the tasks as Spark offers them. Map tasks that run again after a loss are placed by Spark alone.
