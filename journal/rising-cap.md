# A load cap that rises with the idle cores

**Decision.** A worker declines a task that would bring it above the cap. As a multiple of the average load, the cap is 1.15 plus the share of the cluster's cores that
are idle, and at most 1.7. The driver decides as Spark launches each attempt, from the scheduler's own records, and counts a machine whose executor was replaced as one worker.

**Since then.** The average includes workers that are [lost or late](bug-r11-workers-that-start-late-or-return.md), and a stage [waits for busy ones](bug-r12-cap-lifted-beside-other-jobs.md).

## The problem

On 32 machines whose processors differ up to twofold, [the load ratio was 1.35 to 1.65](runs/cluster-0.2.md), where 0.1 had 1.03 to 1.34. [The cap rose with each decline](counted-load.md),
by a step that was sized for speculative attempts. On 32 workers that step was the whole way, so **the cap was 1.7 after 10 ms**, and on 400 after 0.6 s. The simulation
had hidden this, because it raised the cap only when every worker had declined.

A model of one stage gives the same figure: 1.64, with four machines of 32 twice as fast as the rest.

## Options

The cap trades load for time, so the question is when a higher load is worth it. It is not while a few fast machines wait, since they are little of the cluster. It is when most cores wait for a few.

| the cap rises with | why not, or why |
| --- | --- |
| the time since the first decline | A long stage reaches 1.7 anyway, unless the rise is so slow that a busy executor costs a task's time. On paper only. |
| the time since any worker last took a task | A few very slow workers keep resetting it. On paper only. |
| **the share of idle cores** | Chosen. It needs no clock and no scale, and one slow or busy executor costs no wait at all. |

In the model, tasks take their planned time with a noise of 12%, and processors are the only limit. Each cell has the mean load ratio of 12 seeds, and the stage's time against a cap of 1.7.

| machines x cores x tasks a core | speeds | 1.7 | 1.15 until all are idle | 1.15, rising by the square | **1.15 + idle** |
| --- | --- | --- | --- | --- | --- |
| 32 x 4 x 2 | from 0.5 to 1 | 1.36 | 1.09, +7% | 1.12, +7% | 1.19, +5% |
| 32 x 4 x 2 | a tenth twice as fast | 1.64 | 1.09, +7% | 1.09, +7% | 1.23, +3% |
| 32 x 4 x 2 | a quarter twice as fast | 1.55 | 1.09, +8% | 1.19, +4% | 1.28, +3% |
| 32 x 4 x 2 | half twice as fast | 1.38 | 1.09, +15% | 1.19, +10% | 1.28, +5% |
| 32 x 4 x 2 | a quarter four times as slow | 1.31 | 1.09, +20% | 1.19, +0% | 1.19, +0% |
| 100 x 2 x 10 | from 0.5 to 1 | 1.34 | 1.15, +5% | 1.18, +3% | 1.23, +2% |
| 100 x 2 x 10 | a quarter twice as fast | 1.66 | 1.15, +17% | 1.20, +15% | 1.36, +9% |
| 100 x 1 x 2 | a quarter four times as slow | 1.50 | 1.00, +81% | 1.50, +36% | 1.50, +0% |

So an even load is not free where machines differ: a fast machine that idles is lost work. On the real machines the network sets the pace, so we expect less than this.
With the real planner, `nightly` 40 on 32 x 4 cores ends at 1.12, 1.22 and 1.32, with 3, 8 and 16 fast machines (`FullScaleTest`). Workers of one core with two equal
tasks each cannot be so even: one that takes over a task of a stage has 1.5 times its part of that stage.

Each of the simulated full-size plans still fits under 1.25 if the cap is raised only when nothing runs. `FullScaleTest` holds them to that. Under the real rule, its 13 plans end at 1.01 to 1.34, two of them above 1.25.
A cap that rose by the square kept them all under 1.25, and we did not take it, for the times above.

## The driver decides again

An executor knows neither how many cores are idle, nor whether an attempt is speculative, nor what its predecessor did. So the decision went back to the moment at which Spark serialises a task's
partition, as in [the first design](load-cap.md). That one failed because its picture came from the listener bus. Now the driver holds Spark's own `TaskInfo` of each attempt that it has admitted, which is never late.

- A speculative attempt has the last cap at once, since Spark offers it to each host only once. So has a task that keeps coming back to its preferred host.
- A declined attempt holds its task while it waits, and a worker with room gets it only by chance. The wait used to double up to 640 ms, which did no harm while the
  second offer succeeded. It is now 5 ms for each attempt that is waiting and for each earlier offer. So a stage's last task moves on quickly, and many tasks do not flood the driver.
- After a loss, the survivors' cap leaves out what the lost workers finished. Otherwise it could be over twice the survivors' own average.

**A wrong guess:** that the remaining unevenness came from small stages, where cores are idle although they have room. Two offers at the first cap changed nothing in the simulation, and are not kept.

## A machine is one worker

[A fault run](runs/audits-0.2.md#the-three-flags) reported eight workers on five machines. A replacement was merged with its predecessor only once that was known to be lost, and three never were.
A standalone master gives an application one executor on each machine, unless `spark.executor.cores` is set. So there, a second one now counts as the first. The cap counts by
worker too; before, a replacement began at zero.
