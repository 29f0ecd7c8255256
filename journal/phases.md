# The product measures where its time goes

Each attempt has exact clocks, and samples of its thread divide only what they leave. The driver keeps one sum for each host. [The manual](../docs/time.md) says what the figures mean.

## The problem

[The table of 0.4](where-the-time-goes-0.4.md) took a sampler on every machine, thread dumps by signal, Spark's event log and two scripts. The product's own `core_seconds` could not have shown its findings:
it called everything "computing" that was no fetch or write, and so also the waits for the name node, which took three quarters of two stages. It had no times by machine, and did not count the start.

## The options

| option | why not, or why |
| --- | --- |
| Spark's task metrics, from a listener | They have no wait but the shuffle's. Events come late, and are dropped when the driver is busy, which is when they matter. |
| a timer around each call that may wait | It is exact, but finds only the waits that somebody has foreseen. The name node is called from inside HDFS's streams. |
| the stacks of all tasks, at a fixed rate | Reading a stack stops every thread, also on a machine that only computes. And a stack cannot tell a thread that runs from one that waits for a processor. |
| the machine's counters alone | They belong to all its processes and containers, and do not say what a task waits for. They are kept beside the shares, as `processors`. |
| **exact clocks, the kernel's state of each task's thread, and the stacks of only those that sleep** | Chosen. A busy executor is hardly ever stopped, and an idle one loses nothing by it. |

The shares are of the job's cores, that is of its places for tasks, and not of the machines' processors. So the CPU of the shuffle's threads and of a data node shows as the tasks' wait for a processor, and not as sending.
The table of 0.4 counted that the other way.

Half and 90% are taken by the driver's clock, when a host's last result comes. The sums travel with the results, in an accumulator without a name, so they are in no event and no log. An attempt adds about 20 numbers, and the manifest's size does not depend on the number of machines.
A task that only waited for a unit to claim does not count, since it ends with the stage, and would make every machine the last.

On the first cluster, half of `join 1` was "waiting for a processor", and the summary said only that the processors were 97% busy. So it now also says who had them.

## What it costs

By async-profiler, in `nightly`: the sampler and the clocks took 0.33 of an executor's 126 CPU seconds on a cluster of two-core machines, and 0.07 of 49 on one busy machine. There the reading of stacks stopped each executor about 30 times, for 29 ms in all, in about 18 s.

## The limit

`ClusterFloor` moved a job's bytes through Spark's shuffle and HDFS, so it hid their cost. `harness/full-size limit` moves them by bare TCP and direct writes. A barrier stage of Spark's only starts it on every worker at once, so it takes one command on one machine.

## What is rough

- The machines that go on after the 90% are taken to have done the same before and after it. They are at most a tenth.
- A failed attempt reports nothing, so its time counts as `no_task`.
- Stages that are not the join's own, such as the reading of footers and the merging of files, count as the start, the commit or the driver's work.
