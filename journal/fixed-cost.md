# The fixed cost of a cold join

**Decision.** Scala's lambdas in the libraries get ordinary classes when the class archive is made. From 16 cores on, there are six compiler threads, and kernels leave profiling code sooner. The parser and Janino
are first used on idle cores, and the extension loads the classes of a session's first statement in parallel.
This follows [the third pass on start-up](start-up.md#a-third-pass).

## The problem

`conversions` at scale 5 took 5.8 s where Sail takes 1.6, and about 2.5 s passed before the first task. This is the timeline of `47393c63` on 32 idle cores, in the best of three
runs on a machine that was a quarter slower:

    seconds  0      0.7                        3.8         4.9    5.3           6.5      6.9    7.3
             | JVM, | context, analysis, plan, | profile   | keys | route 1     | join 1 | commit,
             | options  footers                |           |      |             |        | exit

CPU samples on eight cores showed three causes.

- **Linking call sites** took a fifth of the threads that the start waits for. Half of that was for Scala's serialisable lambdas, which the JVM refuses to archive, and a part for `+` on strings.
- **Profiling code is very slow on many cores,** which all write the same counters. The generated loop that adds an interval to a timestamp took 250 ns a row in the
  profile of `decoy`, nearly all of it in profiling code. With the optimising compiler off, so that nothing is profiled, `conversions` took 7.64, 5.77 and 4.75 s instead of 9.90, 7.39 and 6.74.
  That is no remedy for a longer job, but it shows the size of the cost.
- **Each stage parsed the footers again.** That took 1.3 s of CPU on the driver and 0.5 s in tasks, for 66 files.

## Lambdas as classes

`LambdaJar` replaces each listed `invokedynamic` by a call of a generated class, in a copy of the library's class. The copies go into `classes.jar`, which comes first on the class path,
so the archive holds 4,237 such classes. A join made 2,833 lambdas of Spark's at run time when no archive was in use, and now makes 54. On the threads that the start waits for, generating serialisable
lambdas fell from 296 to 72 ms, and on the preloading threads from 344 to 12. What is left is mostly our own Scala. Daemons and executors of our clusters use the same jar.

- A lambda has the same serialised bytes as the JVM's own, so stock executors need no such jar.
- The libraries' jars are not changed, and no changed class is distributed. The jar is ignored if a library has another name, size or time.
  At first only a newer library counted. A jar that was patched and copied with its older time then stayed hidden, in an installation that could not make its archive again.
- Java's lambdas are left alone. Their bodies are private, and opening them would change the owner's `serialVersionUID`.
- Classes for every lambda of the listed classes made a jar of 20,000 entries, so the list names those that are used.
- Dropping the flag that makes a lambda serialisable would be less code. We did not try it, because nothing says which lambdas Spark will send to a task.

## The times

Each cell has three runs in turn, at scale 5 on 32 idle cores. The machine became faster throughout, and the rows ran in this order, so later rows have an advantage.
Row counts agreed in their last three digits; the values were not checked.

| | `conversions` | until its first task | `enrichment` | until its first task |
| --- | --- | --- | --- | --- |
| `47393c63` | 10.88, 8.29, 7.30 | 5.61, 4.17, 3.81 | 13.98, 10.61, 9.63 | 4.16, 3.30, 3.07 |
| the changes to the start | 9.90, 7.39, 6.74 | 4.48, 3.42, 3.35 | 12.00, 9.11, 8.81 | 3.49, 2.63, 2.47 |
| those, with no profile of branches | 9.27, 6.90, 5.94 | 4.43, 3.30, 2.73 | 11.71, 9.11, 8.30 | 3.40, 2.58, 2.32 |
| those, with lower thresholds and 24 fixed compiler threads | 12.61, 9.25, 8.38 | 6.94, 5.12, 4.47 | 15.33, 11.76, 10.11 | 5.64, 4.40, 3.84 |
| those, with lower thresholds | 8.48, 6.69, 5.66 | 4.12, 3.35, 2.70 | | |

The changes to the start were timed together. They are the lambdas, a new list of classes, a recording join with a window and keys first, the parser and Janino on idle cores,
a cache of parsed footers that was [taken out again](#not-done), and `+` on strings compiled as a `StringBuilder`. By themselves we have only CPU samples: parsing `--where` had taken the main thread 76 ms, and Janino's first use takes 0.2 to 0.4 s.

**Wrong guess.** We expected more compiler threads to shorten the time in profiling code. They made the start 1.1 to 2.5 s longer, probably because each request wakes all of them.

So we tried fewer, in one build with all the changes, at scale 3. This machine was noisy: its cores waited for the host for 12 to 22% of their CPU time, and the order of the variants was fixed.

| | `conversions` | until its first task | `look-back` | until its first task |
| --- | --- | --- | --- | --- |
| the JVM's thresholds and threads | 5.59, 5.93, 5.35 | 3.11, 3.16, 2.69 | 11.73, 13.35, 12.06 | 2.84, 4.22, 2.98 |
| lower thresholds | 7.66, 7.21, 7.18 | 3.92, 3.59, 3.69 | 11.61, 12.06, 11.48 | 3.63, 3.52, 3.54 |
| **those, and six compiler threads** | 5.15, 6.21, 4.37 | 2.48, 2.81, 2.12 | 8.57, 11.58, 8.64 | 2.16, 2.81, 2.19 |
| those, and four | 7.17, 7.17, 6.04 | 3.29, 3.43, 2.91 | | |
| those, and the quick compiler only after 1,000 calls | 7.33, 8.04, 6.89 | 4.03, 4.49, 3.37 | | |

The row that we kept was the fastest in five of six rounds, and the first to start a task in all six. But the lower thresholds alone gained on one machine and lost on the other,
and six threads without them were not tried. These options should be timed again on a quiet machine. They were not timed on executors or on fewer cores, which keep the defaults.

## From Spark SQL

In CPU samples of `enrichment` under `spark-submit`, the main thread took 12.9 s. Of that, 8.1 s went to loading and linking classes, nearly all Spark's, and about 0.8 s to our rules.
It also waits for the check of our classes, which takes 2 s of CPU on three threads. So the extension now starts `ClassLinker` before that check, on a list of the classes that follow. Its gain was not timed on idle cores.

The compilers took 48 s of CPU, and the tasks 22. The launcher's directives would slow the user's own code, so the jar does not install them. Spark's default compression of the shuffle took 1.3 s of the 22.
It is a setting of the whole application, and stays.

## Not done

- **Each stage still parses the footers.** A cache of parsed footers, found by their bytes, was in all the timed builds. But Thrift's getters of bytes replace their field by a copy, so threads that share
  a footer race. On a processor that reorders stores, one could see a false bound and skip a row group. We saw that in the code, not in a run. A cache must hand out deep copies.
- **The profile still reads the keys that later stages read again.** Its tasks spent under a tenth of their time decompressing keys on `conversions`, and most of it in code that was not yet compiled.
- **`decoy` still has its large dictionaries read twice to measure them.** Those tasks now run first in the stage. That change was not timed.
- **A selective read still decompresses every page of `conversions`,** which is 40% of its routing. It keeps about 300 rows of each row group, and each column chunk is one page, so nothing can be skipped.
  Decoding a whole row group one column at a time might keep the pages in the cache; we did not build it.
