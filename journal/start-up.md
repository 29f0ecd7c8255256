# JVM start-up and warm-up of the command line

**Decision.** The command line uses a class-data archive of its libraries, initialises Spark's and Hadoop's classes in parallel,
and runs a few small warm-up joins while Spark starts. It uses the parallel collector, with the whole heap from the start.

**Since 0.1.** [Each part was measured by itself](mechanisms.md).
The young generation is now a third of the heap, since [a join's collections](row-format.md#wrong-guesses) each copy what all its tasks hold.

## The problem

A join of 13,000 rows took over 10 s, which is as long as the work of a real one. And within one JVM, the stages of the
[`nightly`](../workloads/README.md) workload at scale 1 took 8.7 s the first time, and then 2.9 and 3.3 s. So there are two costs:
starting Spark, and running the engine before the JVM has compiled it. [Starting executors](cluster-startup.md) has its own entry.

**How far to trust the numbers.** The machine had 32 cores, and a load average of 50 to 120 from other work. Variants ran in
turns. Wall times varied by a factor of two, so CPU times are the better evidence.

## Where the start-up time goes

Stack samples of the few threads that matter, with a class-data archive already in use, gave 5.3 s in all: parsing options 0.4 s,
Log4j 0.4, Spark's settings 0.5, `SparkContext` 0.7, SQL's settings and functions 0.3, analysis and planning 0.5, the first
broadcast and RDD 0.3, and then three stages in uncompiled code. No item is large, and nearly all of it ran on one thread.

A join loads 12,500 classes and creates about 3,000 lambdas. The JVM cannot archive a serialisable lambda, and all of Scala's are
serialisable, so those are created again in every process. That cost remains.

## What was kept

A full outer join of `nightly` at scale 0.0005, whole process, five runs each at a load average of about 80:

| | median (range) | user CPU |
| --- | --- | --- |
| the baseline, `ee94164` | 14.3 s (13.2-17.5) | 31.8 s |
| everything below | **8.7 s** (7.4-11.1) | 24.4 s |
| but without the class-data archive | 11.5 s (11.0-14.1) | 32.3 s |
| but with Log4j started | 9.5 s (7.8-10.5) | 25.9 s |

The CPU time includes the warm-up, which a join this small cannot repay. The baseline also has an older engine, which took a
second round here.

**Class preloading.** Spark's settings, SQL's settings and Hadoop are initialised in parallel, and a two-row shuffle runs while
the real query is analysed. Meanwhile the driver reads the footers, in place of the Spark job that infers a schema.

**Warm-up joins.** One thread joins made-up tables of 40,000 rows while Spark starts. A CPU profile of a cold `nightly` at scale 1
had shown the tasks spending 15 s in interpreted or profiling code and 7 s in optimised code, with 16 s in the JIT compilers. On
that workload, medians of four runs:

| warm-up | user CPU | sampling, map and join stages |
| --- | --- | --- |
| none | 104 s | 2.6, 5.0 and 8.7 s |
| the two-row shuffle | 90 s | 2.2, 5.5 and 9.3 s |
| that, and 6 made-up joins | **78 s** | 1.9, 5.5 and 7.4 s |
| that, and 20 made-up joins | 87 s | 2.4, 5.1 and 7.1 s |

Confined to eight cores, at scale 0.25, the stages went from 9.2 to 7.2 s with six joins. There, the two-row shuffle alone made no
difference that could be told from the noise. The first rows of the real tables would suit the compiler better, but their layout
is known only after planning, when no idle time is left. The warm-up is off below four cores.

**The heap.** We use the parallel collector with huge pages. The heap has its full size from the start, and a fifth of it is the
young generation. On `uniform` at scale 2.5, in single runs under differing machine load:

| collector | pauses | resident |
| --- | --- | --- |
| G1 | 6.9 s | 18.5 GB |
| parallel, sizing itself | 1.4 s, with one full collection | 9.7 GB |
| parallel, 6 GB young | 0.7 s | 7.3 GB |
| parallel, 2 GB young, where a task's buffers outlive a collection | 8.2 s | |

On an idle machine, `uniform` at scale 15 took 31-32 s with such flags, against 36-37 s without.

**The exit.** Spark deletes shuffle files one by one. Together with unmapping the heap, that took 2.5-4.5 s after `uniform` at
scale 15. We delete them in parallel, starting when the last task ends. [The gain shows at that scale](mechanisms.md#two-deletions-were-wrong), and not at scale 5.

## A second pass

With the new data path, a join of a thousand rows had become slower: 2.9 s against 0.1's 2.7. Stack samples of the main thread showed no one cause. A
quarter of its time went to linking lambdas, a sixth to loading our own classes from their jars, and it waited 0.55 s for the context before it analysed anything.

- **A first query is analysed and optimised while the context starts.** We had believed that SQL's classes were already initialised in parallel. But
  `getOrCreate` holds a lock throughout, for which SQL's settings wait. So we call the constructor (`FirstUses`).
- **Our own classes and lambdas are in a second archive,** a dynamic one on top of the libraries'. A tiny join records it, in about 5 s after each build.

On 32 idle cores, in three runs each, that join now takes 2.41 to 2.61 s, against 2.87 to 2.98 before and 2.63 to 2.79 in 0.1. What is left is Spark's
context (0.7 s), the JVM and the options (0.7 s), planning (0.5 s) and the first three stages (0.5 s).

## A third pass

Stack samples every 5 ms gave the critical path of a join of a thousand rows, on a machine where it takes 2.1 s:

    ms   0        340                  900            1,230      1,530          1,830    1,960
         | settings | context, and SQL's | analysis     | planning, | three stages | commit, |
         |          | functions and rules|              | footers   |              | stop    |

The JVM's own start comes before that. On those threads, 40% of the time is plain code, mostly interpreted, 25% links lambdas, 20% loads and links classes,
and 13% resolves calls. So there is still no one cause, and each change below is small.

- **The archive was relocated.** We had never profiled the time before `main`, which was 0.3 s. `perf` showed 42% of it in moving the archive to a random address, which
  copies and rewrites each of its pages. Java 17.0.15 does that by default. With `ArchiveRelocationMode=0`, the launcher and `java -version` took 0.18 to 0.22 s
  instead of 0.30 to 0.33, in five pairs on a busy machine. Executors get the option too. The price is that the classes' metadata is at a known address.
- **Four threads load and link the archived classes** in the order of their first use. Linking runs no static initialiser, so it cannot deadlock.
- **A join parses only its own options,** and two slow initialisers that depend on nothing else, Spark's registry of settings and ICU's locales, begin at once.
- **Both inputs' footers are read at once,** and a table of a few local files no longer starts a thread for each file. These were 0.15 s in a profile of `uniform` 15; their gain was not timed.
- **New threads get small allocation buffers.** Each reserved a fiftieth of the young generation, so two collections of 7.7 GB, 43 ms in all, ran before any row was routed.

The second and third were timed on 32 idle cores, with four or five runs of each variant in turn. The others came later, and the sum has not been timed there.

| | median seconds (range) | CPU seconds | |
| --- | --- | --- | --- |
| before, `7596da5f` | 2.82 (2.64-2.88) | 13.9 | |
| linking alone | 2.75 (2.72-2.84) | 15.4 | |
| the options and initialisers alone | 2.79 (2.64-2.88) | 13.9 | |
| **both** | **2.62** (2.56-2.72) | 14.2 | kept |
| both, with eight threads that link | 2.78 (2.74-2.95) | 15.5 | |
| both, with the jars opened in parallel | 2.64 (2.53-2.85) | 15.1 | |
| both, with no verification of bytecode | 2.70 (2.57-2.84) | 14.8 | |
| both, with the warm-up begun at once and on three threads | 2.72 (2.48-2.86) | 16.7 | no clear gain on `uniform` 15 either |

The ranges overlap, and the five rows with both average 2.69, so the gain is nearer 0.13 s than 0.2. That trial linked a list recorded from this very join; the launcher uses the archive's, which is 5,000 classes longer.
**The aim of 2 s is not shown.** What is left is mostly Spark's 3,000 serialisable lambdas, which Java 17 cannot archive. Next we would try the ahead-of-time cache of Java 25.

## What failed, or was set aside

- **The first static archive gained nothing** (11.2 s against 10.6). It was made with compressed pointers, which a 62 GB heap
  cannot use, and the JVM ignored it silently. So the default heap stops at 30 GiB, and a larger `EVENJOIN_HEAP` goes without the
  archive.
- **An archive that has our own classes too,** recorded from a training run, worked. But it had to be made again after every
  build, which took 20 to 40 s. An archive of the libraries alone stays valid, and serves the executors too. [Two archives](#a-second-pass) later gave both.
- **JIT flags.** Turning off branch profiling in C1, and fixing the number of compiler threads, changed nothing that showed above
  the noise. A tenth of the compile thresholds for our classes cost 117 s of CPU against 84.
- **A silent SLF4J was not enough to keep Log4j from starting.** Netty then starts it by itself, which needs a switch of its own.
- **Initialising Netty ahead of time** was dropped: the static initialisers of its allocators refer to each other, and could
  deadlock.
- **Shuffle files in `/dev/shm`** were not tried. A short job's stay in the page cache anyway, and a long job must not be bounded
  by memory.
