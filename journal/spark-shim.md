# Spark's private API in one package, and retries in one file

**Decision.** Only the packages named `shim` may use Spark's private API, and a test reads Spark's Scala signatures to know what is
private. All that we retry is in one table, in `RetryPolicy`. A command hands its quorum to its jobs as an argument, and a job
hands it to its stages as a local property, so no mutable static lies between modules.

## Private API

Scala compiles `private[spark]` to public bytecode, so Java may call it and no compiler objects. In 0.1, 42 classes in 17 packages
did. Each is a place where a new release of Spark can break us, and nobody could list them: a careful reading missed
`StructType.asNullable`, `SparkContext.conf` and `NormalizeFloatingNumbers.normalize`.

| how to tell what is private | result |
| --- | --- |
| A list of forbidden class names | The plugin's first test. It cannot see a private method of a public class, such as `TaskContext.killTaskIfInterrupted`, which was our commonest use. |
| Write the module in Scala | The compiler would refuse private members, but accepts any call on a private class that a public method returns, as in `SparkEnv.get.blockManager.master`. Not tried. |
| scala-reflect | It loads each class's annotations, and fails on Hadoop's `InterfaceAudience` with "illegal cyclic reference". Loading that class first fails too. |
| **Read the signatures with scalap** | Chosen. Spark ships it, and it loads no more than the one class. The test takes about 10 s on a busy machine. |

`PrivateApiTest` looks up every class and member of Spark that our bytecode names. A class in the test uses one of each kind, and
the test must find exactly those. That class exposed a mistake: a method that a class gets from a trait is declared only in the
trait, so we took the public `SparkConf.get(String)` for its private overload.

The test does not see reflection, or a cast whose result is never used. It allows `SessionState` and `SharedState`, which are private
by their modifier but given to every extension. Catalyst's public classes are no more stable, but every operator needs them, and
wrapping them would hide the code. The shims are small classes and not interfaces, because each has one implementation so far.

Public API replaced five kinds of use: registering an accumulator, the context's settings, a plan's context, broadcasting
Hadoop's settings, and the names of SQL settings. Two that looked replaceable stayed. `TaskContext.isInterrupted` does not give
the reason for a kill, which the driver logs. The status tracker has no executor ids.

A second test lists the seven methods that the drop-in jar calls on the scheduler and the map output tracker; all only read. The
same search must find the writes of [the plugin](resilience-plugin.md), which shows that it can fail.

## Retries

A stage, a job, the listing of inputs and a whole application are each tried again, and those rules lay in four packages. They
are now one file with one table, and the limits are unchanged. We did not make them one loop: each level keeps something else
(finished tasks, the commit latch, a batch's committed jobs), and a common loop would have been mostly parameters. The two
commands that start a new application keep their own loops for that reason, and take the limit from the table. The listing now
pauses 0.2 s between tries, where it paused 0.05 s at first and 0.5 s later.

The plugin's hedged fetches and the copying of files to HDFS have retries of their own. Their modules do not import `spark`.

## The quorum

[One clock](surviving-faults.md#one-clock-for-too-few-machines) times the lack of workers for a whole command. The cluster's client
used to put its quorum into a static map by `SparkContext`, where monitors and stages found it. Now the session gives it to each
`JobMonitor`. Stages need it too: they must not let a minority finish the job, unevenly, while the clock runs.

| how stages get the quorum | why not |
| --- | --- |
| As an argument | `evenjoin sql` reaches its joins through Spark's planner, which passes on no object of ours. |
| Each join makes its own from the settings | A join that starts on 3 of 5 workers would take 2 for a majority. |
| **The monitor puts its two numbers in a local property** | Chosen. Spark carries local properties to the threads of adaptive execution. |

The numbers are those at the start of an attempt. A stage's copy has a clock of its own, but that only fails the attempt; the
monitor's clock ends the job. A worker that both arrives and dies during one SQL query is unknown to that query's later joins, though
not to the monitor.

## Listeners and logs

Four listeners each worked out which of Spark's stages were ours. Two remain, because there are two questions: `TaskEvents` follows
the tasks of one RDD, and `FailedAttempts` the failures of whole jobs, including the map stages that Spark reruns.

The driver logs about six lines at INFO for a join: each round's plan, each stage's tasks and time, and the commit. A retry adds a
line. They hold counts and error codes, and no key, because keys are often ids of people. `LogTest` holds that. Starting a job over is
a warning with its stack trace, as before.
