# JIT compiler directives: optimising only the code that matters

**Decision.** A compiler directives file lets the JVM's optimising compiler (C2) take only a list of packages: ours, and a few of
our libraries'. `PerMethodTrapLimit=0` makes it compile every branch from the start, so that new kinds of rows do not deoptimise
it.

## The problem

In a CPU profile of the [`nightly`](../workloads/README.md) workload at scale 5, the largest item was neither our code nor zstd.
The JIT compilers took 31 of 193 s of CPU, and on one-core workers half of a short job. We had taken that for the price of Java,
until we read the flight recorder's list of compilations. A third of the optimising compiler's time went to our code. Most of the
rest went to Java serialisation, Thrift, formatters and Scala's collections. Those run once for each task or page, which is often
enough to be compiled, and too seldom to repay it.

A second profile showed the key sampler's inner loop being *interpreted* for up to 4 s of CPU, on tables unlike those of the
[warm-up](start-up.md). Compiled code leaves out the branches that it has not seen taken. The first row of a new kind deoptimises
it, and 32 cores then interpret until the compiler has worked through its queue.

## Options

`nightly` at scale 1, user CPU seconds, four runs of each in turn on a busy machine. Compare only within a group.

| | seconds |
| --- | --- |
| the JVM's defaults | 62-68 |
| a list of packages that the optimising compiler leaves alone | 54-58 |
| that, and none of them inlined into our code | 50-54 |
| **a list of the only packages that it takes** | 45-55 |
| | |
| that list, widened to Spark's readers and expressions, HDFS and the cipher | 56-63 |
| **and every branch compiled from the start** (`PerMethodTrapLimit=0`) | 52-55 |
| and shallower inlining | 50-53 |

Whatever is not on the list gets the quick compiler (C1), so a hot loop that we did not foresee is slower, but is not interpreted.
The driver of a job on a cluster keeps the defaults, since Spark's scheduling is its hot path.

## On an idle machine

Three runs each, in turn. Each cell has the wall seconds, and then the median of user CPU. The new code also [avoids large
dictionaries](encodings.md).

| | `nightly`, scale 1 | scale 5 |
| --- | --- | --- |
| before, `7afae80` | 6.5, 5.7, 6.2; 94 | 12.1, 10.4, 11.4; 223 |
| **after, `e9c7936`** | 5.7, 5.2, 5.3; 64 | 10.5, 10.5, 9.9; 198 |
| after, with unseen branches left out again | 5.9, 5.6, 5.6; 73 | 10.2, 9.8, 10.1; 196 |
| after, with shallower inlining | 5.4, 4.9, 5.4; 63 | 10.2, 9.7, 10.7; 195 |
| after, with a young generation of fixed size | 5.5, 5.0, 5.5; 66 | 10.4, 10.2, 10.0; 198 |

Compiling every branch pays on the short job, and costs the longer one nothing that shows in CPU. The last two rows are within the
noise, and were not kept.

## What failed

- Given as a JVM option, the directives file makes the JVM print a line. The only switch that hides that line also hides "the heap
  is too small". So with embedded Spark, the process loads the directives once it is running. Executors take the option.
- A comment on the file's first line is a syntax error, which a running JVM reports as text, not as an exception. So our first
  build gained nothing, and only a second look at the compilations told us why.
- Loading the 12,000 classes of a join ahead of time, on idle cores, took at best 0.15 s off a tiny job's 3.1. It was not worth
  its code.

## Less inlining, with the new kernels

[The new kernels](row-format.md) are many small loops under a few methods that run once a batch. The optimising compiler compiled each of those methods together with all
the loops under it, for up to a second each. Meanwhile one loop took 57 ns a row instead of 6, probably in profiling code while it waited its turn.
So the guess above, that shallower inlining gains nothing, no longer holds. Its CPU seconds on `uniform` 5 and eight cores, one run each:

| | seconds |
| --- | --- |
| as before | 15.6 |
| no inlining of constructors and collections into the kernels, and three classes of iterators left out | 10.0 |
| `InlineSmallCode=1000` and `MaxInlineLevel=5` | 9.8 |
| **both** | 6.1 |

We took a level of 6, for Spark's generated code. `PerMethodTrapLimit=0` costs the finished kernels up to a tenth, and stays.
