# Telling the JVM's compiler what matters

**The problem.** In a profile of `nightly` 5 the largest item was not ours, nor zstd: the JIT compilers took 31 of 193 s of CPU, and on
one-core workers half of a short job. We had taken that for the price of Java. The flight recorder's list of compilations said otherwise.
Of the optimising compiler's time, a third went to our code, and most of the rest to Java's serialisation, Thrift, formatters and Scala's
collections. They run once a task or a page: often enough to be called hot, and too seldom to repay it.

A second profile showed `KeySampler.add` *interpreted* for up to 4 s of CPU, on tables unlike those of the [warm-up](start-up.md).
Compiled code leaves out the branches that it has not seen taken. The first row of a new kind throws it away, and 32 cores interpret until
the compiler's queue has been worked off.

**Options.** `nightly` 1, user CPU seconds, four runs of each in turn on a busy machine. Compare only within a group.

| | seconds |
| --- | --- |
| as it was | 62-68 |
| a list of packages that the optimising compiler leaves alone | 54-58 |
| that, and none of them inlined into our code | 50-54 |
| **a list of the only packages that it takes** | 45-55 |
| | |
| that list, widened to Spark's readers and expressions, HDFS and the cipher | 56-63 |
| **and every branch compiled from the start** (`PerMethodTrapLimit=0`) | 52-55 |
| and shallower inlining | 50-53 |

Whatever is not on the list gets the quick compiler, so a hot loop that we did not foresee is slower, but not interpreted. A driver for a
cluster keeps the defaults, since scheduling *is* its hot path.

**On an idle machine,** three runs each, in turn; wall seconds, then the median of user CPU. The new code also has the
[charge for large dictionaries](encodings.md).

| | `nightly` 1 | `nightly` 5 |
| --- | --- | --- |
| before, `7afae80` | 6.5, 5.7, 6.2; 94 | 12.1, 10.4, 11.4; 223 |
| **after, `e9c7936`** | 5.7, 5.2, 5.3; 64 | 10.5, 10.5, 9.9; 198 |
| after, with the branches left out again | 5.9, 5.6, 5.6; 73 | 10.2, 9.8, 10.1; 196 |
| after, with shallower inlining | 5.4, 4.9, 5.4; 63 | 10.2, 9.7, 10.7; 195 |
| after, with a young generation of fixed size | 5.5, 5.0, 5.5; 66 | 10.4, 10.2, 10.0; 198 |

Keeping the branches pays on the short job, and costs the longer one nothing that shows in CPU. The last two rows are within the noise, and
were not kept.

**What failed.**

- Given as an option, the list makes the JVM print a line, and the only switch that hides it hides "the heap is too small" too. So
  the embedded engine hands the list over once it runs. Executors take the option.
- A comment on the file's first line is a syntax error, and the running JVM answers with text, not an exception. Our first build gained
  nothing, and only a second look at the compilations told us.
- Loading the 12,000 classes of a join ahead on idle cores took at best 0.15 s off a tiny job's 3.1. It was not worth its code.
