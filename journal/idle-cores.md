# Where the cores were idle, on one machine

**Decision.** With a local master, no task names a preferred host. Buckets are twice as large. The forcing of the result to disk and the JVM's
options stay as they were.

## The problem

`uniform` 15 took 303 CPU seconds, which is 9.5 s on 32 cores, but the job took 14. Every result of about 8 GB took that long, so we suspected the disk.
We sampled `/proc` four times a second, and read Spark's event log. All figures are from 32 idle cores of a virtual machine.

    seconds     0       2.8   3.6              7.7                   13.1    13.8  14.2
                | start       | profile | route 1        | join 1                 | one task | exit |
    busy cores    5             20        28               30                       2
    disk                                                   1.7 GB/s

**It was not the disk.** That takes 2.7 GB/s, it is written to throughout the join stage, and the commit waited for about 0.1 s.

| idle for | why | now |
| --- | --- | --- |
| 2.8 s at the start | Spark starts on one thread. | [2.4 s](start-up.md#a-second-pass) |
| 0.7 s at the end of the join stage | The largest task was launched last. | Gone. The stage's idle time fell from 24-34 core-seconds to 8-22. |
| 0.3 s in each of the other two stages | Their first tasks run uncompiled code, and their last ones end unevenly. | as before |
| 0.3 s at the exit | The kernel frees the heap and the shuffle's pages. | as before |

**The task that ran last** preferred a host, as tasks do whose rows should stay in place. Spark knew its local executor by another name than that host's,
and it launches a task whose preference it cannot meet after all that have none. So the [tapering of tasks](packed-tasks.md) was undone for it. No test could see that:
the result and the load were right.

**A machine's first job** took 19 to 24 s, with 165 to 210 s in the kernel instead of 35. That is probably the host giving the virtual machine its memory page by page. It happened
in each of four new machines, and a benchmark should discard that run.

## What is in the CPU time

A profile of `uniform` 15 has 271 s:

| zstd, reading | zstd, writing | the writer's rest | routing | splitting | joining | the shuffle and files | decoding | compilers | collector | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 33 | 20 | 37 | 37 | 34 | 27 | 21 | 18 | 17 | 10 | 17 |

No method of ours has more than 3% of it.

## What we tried

Two runs each, in turn, with the job at 286 and 281 CPU seconds:

| | CPU seconds | |
| --- | --- | --- |
| 512 buckets instead of 1,024 | 273, 279 | Kept, as buckets of 48 MB. With smaller rows, a mapper's buffer and its blocks count for more than [they did](row-format.md#wrong-guesses). The gain is near the noise. |
| half of the heap young | 276, 280 | The old half could not hold all that Spark grants. |
| objects tenured after one collection | 291, 278 | no gain |
| unseen branches left out of compiled code | 286, 279 | no gain |

Multiplying longs is not vectorised without AVX-512, so fields without a divisor now have loops of their own. Packing them fell from 4.6 to 2.5 s; unpacking, which waits for memory, did not change.

These were worked out and not built, each for 2 to 3% of the CPU time:

- Writing zstd's matches ourselves, since the writer knows which stretches of rows repeat. [We now do](known-matches.md).
- Carrying a row's part in the shuffle, which spares the split a pass and costs the network a byte a row.
- Widths that are frozen in the plan, which cost the shuffle as much.

## A second look

`uniform` 15 in 11.3 s, from Spark's event log of one run on 32 idle cores:

| | seconds | idle core-seconds | |
| --- | --- | --- | --- |
| the start | 2.2 | | [a third pass](start-up.md#a-third-pass) |
| `profile` | 0.5 | 2 | Its tasks compute for under half of their time, in uncompiled code. |
| `route 1` | 3.2 | 4 | |
| `join 1` | 4.9 | 14 | Each core's first task takes 2.6 to 3.3 s, and the last tasks are all equal. So they end over a whole second. |
| between the stages | 0.2 | | |
| the commit and the exit | 0.35 | | |

Eight young collections stopped the job for 0.53 s, and promoted 6 GB. In a profile, tasks spent 15 of their 210 CPU seconds in interpreted or quickly compiled code.

Each variant ran twice, in turn. The first round was slower for all, and fell steadily, so only the second says much.

| | first round | second round | user CPU |
| --- | --- | --- | --- |
| as it was | 14.2 | 11.5 | 247 |
| linking classes ahead | 13.3 | 12.2 | 260 |
| that, and an earlier warm-up on three threads | 12.7 | 11.7 | 254 |
| both, with nine warm-up joins, and unseen branches left out of compiled code | 12.7 | 11.4 | 250 |
| both, with objects tenured at once, a fixed young generation and 32 collector threads | 12.6 | 11.2 | 245 |

No JVM option stands out of that noise, so none was changed. We would next try the last row on a job that fills the old generation, and last tasks of graded sizes, so that a core which
finishes its first task late gets a short one. By our arithmetic, that saves at most 0.2 s.
