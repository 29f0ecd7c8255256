# Start-up and warm-up of the command line

**The problem.** A join of 13,000 rows took over 10 s, as long as the work of a real one. And in one JVM, the stages of
`nightly` 1 took 8.7 s the first time, then 2.9 and 3.3 s. So there are two costs: Spark's start, and running the engine
before the JVM has compiled it. [Executors](cluster-startup.md) have their own entry.

**How far to trust the numbers.** The machine had 32 cores and a load of 50 to 120 from other work. Variants ran in turns.
Wall times varied by a factor of two; CPU times are the better evidence.

## Where the start goes

Stack samples of the few threads that matter, with an archive of classes already in use, 5.3 s in all: options 0.4 s,
Log4j 0.4, Spark's settings 0.5, `SparkContext` 0.7, SQL's settings and functions 0.3, analysis and planning 0.5, the first
broadcast and RDD 0.3, and then three stages in cold code. Nothing is large, and nearly all of it ran on one thread.

A join loads 12,500 classes and makes about 3,000 lambdas. The JVM archives no serialisable lambda, and all of Scala's
are, so those are made anew in every process. That is the floor that remains.

## What was kept

A full outer join of `nightly` 0.0005, whole process, five runs each at a load of about 80:

| | median (range) | user CPU |
| --- | --- | --- |
| the baseline, `ee94164` | 14.3 s (13.2-17.5) | 31.8 s |
| everything below | **8.7 s** (7.4-11.1) | 24.4 s |
| but without the archive of classes | 11.5 s (11.0-14.1) | 32.3 s |
| but with Log4j started | 9.5 s (7.8-10.5) | 25.9 s |

The CPU time includes the rehearsals, which a join this small cannot repay. The baseline also has an older engine, which
took a second round here.

**`HeadStart`** initialises Spark's settings, SQL's, and Hadoop side by side, and runs a two-row shuffle while the real
query is analysed. Footers are read on the driver meanwhile, in place of Spark's job that infers a schema.

**`WarmUp`** joins made-up tables of 40,000 rows on one thread while Spark starts. A profile of a cold `nightly` 1 had shown
the tasks spending 15 s in interpreted or profiling code and 7 s in optimised code, with 16 s in the compilers. On
`nightly` 1, medians of four runs:

| rehearsal | user CPU | profile, route and join stages |
| --- | --- | --- |
| none | 104 s | 2.6, 5.0 and 8.7 s |
| the two-row shuffle | 90 s | 2.2, 5.5 and 9.3 s |
| that, and 6 made-up joins | **78 s** | 1.9, 5.5 and 7.4 s |
| that, and 20 made-up joins | 87 s | 2.4, 5.1 and 7.1 s |

Confined to eight cores, on `nightly` 0.25, the stages went from 9.2 to 7.2 s with six joins, and the two-row shuffle alone
made no difference that could be told from the noise. The first rows of the real tables would suit the compiler better,
but their layout is known only after planning, when no idle time is left. Rehearsals are off below four cores.

**The heap.** The parallel collector with huge pages, at full size from the start, with a fifth of it young. On `uniform`
2.5, single runs: G1 paused 6.9 s and kept 18.5 GB resident; the parallel collector paused 1.4 s as it sizes itself (one
full collection, 9.7 GB), 0.7 s with 6 GB young (7.3 GB), and 8.2 s with 2 GB young, where a task's buffers outlive a
collection. The load was not the same for all of them. On an idle machine `uniform` 15 took 31-32 s with such flags
against 36-37 s without.

**The exit.** Spark deletes shuffle files one by one, which with unmapping the heap took 2.5-4.5 s after `uniform` 15.
`ShuffleFiles` deletes them together, from the end of the last task. Its gain has not been measured.

## What failed, or was set aside

- **The first static archive gained nothing** (11.2 s against 10.6). It was made with compressed pointers, a 62 GB heap
  has none, and the JVM dropped it without a word. Hence the default heap stops at 30 GiB; a larger `EVENJOIN_HEAP` goes
  without the archive.
- **An archive that has our own classes too**, recorded from a training run, worked, but must be made again after every
  build, which took 20 to 40 s. The archive of the libraries alone lasts, and serves the executors too.
- **JIT flags.** No branch profiling in C1, and fixed compiler threads, changed nothing that showed above the noise. A tenth
  of the compile thresholds for our classes cost 117 s of CPU against 84.
- **A silent SLF4J was not enough**: Netty then starts Log4j by itself, which needs its own switch.
- **Initialising Netty ahead** was dropped: its allocators' static initialisers refer to each other, and could deadlock.
- **Shuffle files in `/dev/shm`** were not tried. They stay in the page cache for a short job anyway, and a long one must
  not be bounded by memory.
