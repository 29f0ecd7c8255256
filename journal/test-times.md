# How long the tests take

**Decision.** There are three sizes of run: `mvn -Dquick test` starts Spark only to check plans, `mvn verify` starts no cluster and tries an eighth of
each property's cases, and the profile `all`, which CI runs, leaves nothing out. Maven and the tests that use Spark run without the
JVM's optimising compiler. CI builds once, and then runs every module's tests side by side.

## The problem

On 0.1, `mvn verify` took 10 minutes on 32 cores and over 30 on two, and there was nothing smaller. Modules ran one after another,
the Scala module was compiled whole each time, and a dozen tests that start daemons ran for anyone who changed a comment.

## The times

| | two cores, idle | CPU seconds there |
| --- | --- | --- |
| `mvn -Dquick test`, nothing changed | 82 s | 148 |
| the same, after a change in `core` | 92 s | 162 |
| the same, after a change of one Scala file | 91 s | 157 |
| `mvn verify`, from clean | 9:04 minutes | 1,006 |

Each is one run on a virtual machine with two AMD EPYC cores and 8 GB. In that `mvn verify`, three tests failed that have since been
mended. A second run, with more tests, was in its last module when we stopped it after ten minutes.

On 32 idle cores, `mvn -Dquick test` took 34 s with nothing to compile and 59 s straight after a `mvn verify`. From a fresh clone, `mvn verify` took 5:01 minutes, with
one test failing for a reason since mended, and `.ci/run` 13:35. Each is one run, and other work overlapped part of `.ci/run`. With the tests of 0.2, on a new and busy machine, `.ci/run` took 38 minutes.
At `b2a6aaec` it took 42. With the plans and the local commit among the fast tests, `mvn -Dquick test` took 133 s in one run on eight idle cores, once built. The goal is 120.
The modules run one after another: 46 s in `core`, 38 in `storage` and 30 in `spark`.
`storage` waits for `LocalCommitTest` alone, and two sweeps of faults over a resumable job were 96 of that class's 220 s on a busy disk. Two tests of the load bound were 20 of the 36 s of `AsOfTest`.
Those four are now tagged `exhaustive`, like their kin, and `mvn verify` still runs them. More forks would help only `core`, since the other two modules wait for one class.

Before that, the 32-core machine was shared with other work, so the comparisons below that come from it are in CPU seconds, user and system,
and again of one run each.

## What was tried

| option | result | kept |
| --- | --- | --- |
| Only the quick compiler (C1) and the parallel collector, for Maven | A checked build without tests: 430 CPU seconds, then 275. | yes |
| The same for a test that uses Spark | `StrategyTest`: 219 CPU seconds, then 128, in the same time. A fork loads 30,000 classes, and few get hot. | yes |
| The same for `core`'s simulations | A fifth less CPU, but `LoadBoundTest` took 35 s and not 23. | no |
| Zinc for the `spark` module under `-Dquick` | A change of one Scala file compiles that file. A comment changed in `core` compiles no Scala at all. | yes |
| An eighth of each property's cases | `JoinPropertyTest` alone costs 800 CPU seconds at its full size, and `LoadBoundTest` 330. | yes |
| Two forks on two cores, and not one | `mvn verify`: 13:25 minutes, then 9:04. One fork keeps 1.4 cores busy. | yes |
| Spark's isolation of each session's classes off | 110 CPU seconds and not 128, the latter under a profiler. It would no longer test what users run. | no |
| Class data sharing | Not tried. It needs a class path of jars only, and a fork is reused for many classes. | no |
| A Maven extension that starts a module before the tests of its dependencies end | Not tried. `.ci/tests` does that with stock Maven. | no |

Without the optimising compiler, the few tests that join billions of pairs through Spark take about three times as long. They are
tagged `slow`, and `-Dtest.jit=` gives them the compiler back. The fault runs and the README's examples use the real launcher, and so
run with it.

The checks that a property's cases have together reached every path need all the cases, so only the profile `all` makes them. CI finds
a module's tests by their package, and then fails if any test class has left no report.

## What went wrong

- **`-Dquick` could switch the checks off for the next build.** Maven's compiler does not notice changed options, so it took classes
  that Error Prone had never seen to be up to date. A checked build now empties the class folders first.
- **A test that passed by luck.** `ProgressTest` failed now and then, and the cause was in the product: see [progress](progress.md).
- **A test that spoiled the next one.** `JoinPropertyTest` lost task results, and we suspected that forks had raced for a port. But
  after a fetch failure a local Spark unregisters its own block manager, and cannot register it again. From then on every task result
  over 1 MB is lost, and our samples can be that large. The tests that delete map output now run last. A user of a local Spark can meet
  the same, with or without our jar, but only after losing shuffle files.
- **A wait for a dead executor's block manager.** On Spark 3.5 and a machine with a load of 120, two cases of `AwaitedWorkersTest` timed out in their set-up, before any join. It kills three of four executors,
  and waited until Spark listed one executor and one block manager besides the driver's. Each time, one executor was killed just after it had started, and the driver logged `Lost an executor 8 (already removed)` or the like.
  We infer that the scheduler had never been offered that executor, and so did not remove its block manager. The second case fits that: its wait for four block managers ended before the fourth live one had registered.
  That test now counts only the block managers of live executors, as `LiveWorkers` does. Its limits and assertions are unchanged.

## The kernels' benchmarks

`benchmarks/run` runs JMH on hashing and grouping keys, enumerating pairs, serialising batches, and the Parquet writer and reader.
Every build compiles them, so that they cannot rot, but generates none of JMH's code. They replace a hand-made timer of the writer,
which read a generated workload; so their figures cannot be compared with those in [the tile writer's entry](tile-writer.md).

## A fork that hangs after its last test

Twice in one run, a fork waited for ever for its next test. We first suspected a time limit of Surefire's. Each fork had lost its parent shell, and each shell had matched the pattern
by which we had chosen processes for `jstack`, whose signal ends a shell. So give `jstack` only the id of the JVM. The class that we had wanted to look at, `HdfsCommitTest`, takes about 25 minutes, mostly in waits.

## A failure that left no name

One run of `.ci/run` failed in `.ci/tests IT`, after 1,727 s where those tests had needed 1,122. Only the end of the output was kept, so we do not know which test failed. The output now ends with the failed tests.
On the same commit, all 87 tests passed twice beside other work, once on six shared cores. An earlier run under heavier load had failed when YARN could not start a second executor within a minute.
So we suspect starvation, but have not shown it. The checks that can fill every core now run under `nice`. No test's limits changed.

## The longest classes first

`.ci/run` took 48 to 54 minutes, and its end waited for the tests of `spark` on three versions of Spark. Surefire starts classes in the order of the file system, which put `DeltaWriteTest` nearly last.
We replayed the times of one run's classes on its six or eight forks, in several orders. These are seconds until the last fork ends. They are no measurement: a class that runs last has an idler machine.

| order | Spark 4.3 | 3.5 | 4.1 |
| --- | --- | --- | --- |
| as it ran | 1,971 | 1,895 | 2,049 |
| alphabetical | 1,996 | 1,869 | 1,975 |
| the reverse | 1,822 | 1,681 | 1,825 |
| longest first | 1,619 | 1,612 | 1,728 |

The reverse order needs one line, but it starts nearly all classes that have clusters at once, and we feared for the memory. Splitting `DeltaWriteTest` would leave `InterruptedAppendTest`, of up to 850 s, to chance.
So `.ci/longest-first` writes the file of times that Surefire's order `balanced` reads. Only Surefire 3.5.5 lets us name that file, so the build now uses that version.

## The fast tests in four forks

On eight cores `mvn -Dquick test` had two forks, which kept three cores busy, and it missed its goal of 120 s. It now has four forks, or two on a machine with under eight cores.
It also leaves out five simulations of `core` and three tests of the harness that start DuckDB, which `mvn verify` and CI still run.
Each row is one run, once built, on a machine of 32 cores whose load was between 23 and 42.

| | cores | seconds | CPU seconds | `core` | `storage` | `spark` |
| --- | --- | --- | --- | --- | --- | --- |
| two forks | 8 | 144 | 421 | 60 | 41 | 24 |
| four forks, without two simulations | 4 | 160 | 453 | 67 | 37 | 30 |
| four forks, without all eight | 4 | 127 | 355 | 39 | 38 | 32 |

The last set was not timed on eight cores. There the modules' longest classes had taken 21, 19, 21 and 13 s, so we expect about 90 s.

## A third of the cases for each older Spark

Spark 4.3 runs every case. Spark 3.5 and 4.1 each try another third of a property's cases, and leave out the two sweeps of crashes, unless `EVERY_CASE` is set. The tests of `storage` and PySpark now start with the first checks, and all six fault runs start together.
In one run on 32 cores, with some other work beside it, the build took under 4 minutes and the checks side by side 29. They failed, so the fault runs did not follow, and the whole was not timed. The goal is 35 minutes.
The longest were the tests on Spark 4.1 with 1,766 s, on 3.5 with 1,676 and on 4.3 with 1,534. The processors were full throughout, so the next gain must come from less work.

That run showed four faults that earlier, single runs had not.

- Two tests depended on the random seed of the hash. One needed a filter without false partners, and now has a fixed seed. The other had found [a needless round](conditions-on-hot-keys.md#a-horizon-for-a-few-left-rows).
- [A test of early fetching](early-fetching.md#faults-and-a-test-that-was-wrong) depended on which executor came first.
- A check through Spark Connect passed, and then hung while Python closed its sessions at exit.

On a machine with a load of 130, a fault run's notice once became a crash. The harness sent `SIGPWR` twice, and Spark restores the default action while it handles the first. The harness now sends it once.
