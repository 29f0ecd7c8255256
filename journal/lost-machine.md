# What a lost machine costs

**Decision.** When Spark has run a lost machine's mappers again, the join stage ends at once, and all unfinished units are packed anew over all cores. The mappers prefer their other replicas.
With our settings, an executor whose connection breaks is given up after 0.3 s and not 5.

## Where the time went

The goal was that the others go on while the lost mappers run again, and we expected that rerun to be the cost. **It was a tenth of it.** This is `uniform` 2.5 on four executors of two cores, from
Spark's event log. One executor is killed and its Spark worker frozen, as if the machine had lost power, 3.3 s into a join stage of about 5 s.

| seconds | before | now |
| --- | --- | --- |
| until Spark removes the executor | 5.1 | 0.4 |
| until a fetch has failed and Spark starts the mappers | 0.8 | 0.8 |
| the lost mappers, side by side on all cores | 0.8 | 0.7 |
| the lost tasks, whole, on two cores | 1.2 | |
| the units that are left, on all cores | 0.6 | 0.9 |

- A standalone driver waits 5 s for the master to say why a connection broke, and the master of a lost machine does not know either. That is about [the 5.4 s that a power loss cost](runs/cluster-0.2.md) on 32 machines.
- Spark then ran the lost and the waiting tasks as they were. Only after the last of them did the units run that the other tasks [had left](packed-tasks.md#a-lost-machine). So the job waited for two stages' last tasks,
  and in the first most cores were idle. Now a task of the stage's second attempt ends with nothing, unless its first attempt is still running.

| join stages, seconds; two runs each | calm | killed after 0.7 s | 1.5 | 2.5 | 3.3 | the worst, over calm |
| --- | --- | --- | --- | --- | --- | --- |
| before | 6.2, 4.6 | 11.3, 10.1 | 11.1, 13.2 | 9.2, 9.3 | 12.0, 12.2 | 7.8 |
| now | 4.5, 3.7 | 6.7, 6.9 | 5.8, 7.0 | 7.5, 7.8 | 6.3, 7.1 | **3.7** |

The machine was busy with other work, and more so during the first row. The two changes were not timed apart, nor on separate machines. Every run had the same number of rows.

The fault harness found no violation in 31 faulted jobs: 13 with the new load cap and the probes of data nodes, and 18 with this change too. Few of its faults struck a join stage.
Eight statements on a stock Spark, five of them struck in that stage, were all exact too.

    harness/run faults run --seed 26101 --episodes 8 --scenarios MINORITY,BROKEN_LINKS,STRAGGLER,SLOW_WORKERS,HIDDEN_INPUT,STAGGERED,BROKEN_LINKS,COORDINATOR
    harness/run faults run --seed 26102 --episodes 9 --scale 3 --scenarios MINORITY,MINORITY,STAGGERED,MINORITY,SECOND_ROUND,SHARING,EMPTY_DISK,MINORITY
    harness/run faults sql --seed 26103 --episodes 8 --no-control --computed --scenarios LOST_EXECUTORS,SHRINKING

## What nearly went wrong

- An aggregate over a join leaves its groups in Spark's cache, by task. A skipped task would be computed when they are read, so its pairs would count twice: 8,000 for 4,000 in
  a test that we wrote for it. Only an output that says so is packed anew (`TaskOutput.mayRepack`).
- The running count for `--max-output-rows` took the most rows of each task number, across stages. A lost attempt's rows now come again under other numbers, so stages are counted apart.
- Each pass is a new stage to Spark, whose limit on failed attempts would never be reached. So after a pass that finished nothing, the next runs to its end.

## The others still wait for the mappers

We did not build these, since they could save only the 0.7 s above. On a large job that is one mapper's time, for at most 16 million rows.

| | why not |
| --- | --- |
| Go on with the units that need no lost block | Every bucket needs every mapper, so `uniform` has none. |
| Join a bucket without the lost rows, and those later | The bucket is fetched twice, and no row can be padded in the first pass. |
| Divide a lost mapper over many cores | A hot row's sub-partition and a frame's end depend on all the mapper's earlier rows, and Spark wants one output from one task. |
| Smaller mappers | [A shuffle block costs 0.5 ms](two-pass-routing.md), in every calm job too. |

## What is left

A machine that falls silent, because it is frozen or cut off, costs [7 to 8 s](surviving-faults.md) before the plugin calls it dead. That is now most of the cost, and the thing to try next: start its mappers
as soon as it is a suspect, or drop the 3 s of grace for one that is both silent and unreachable. Both need a large cluster to judge, where [short outages are common](broken-links.md).
