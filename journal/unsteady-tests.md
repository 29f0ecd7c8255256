# Tests that failed now and then

Five failures of [earlier runs](test-times.md) had no known cause. We ran those tests again, one fork at a time, on ten shared cores of a machine whose load was mostly between 30 and 75.

| failure | what we found | what changed |
| --- | --- | --- |
| `YarnIT` got no second executor within a minute. | One test installs nothing on the cluster, so each node downloads 234 jars, one by one. That took 20 s a node on two busy cores, and the second node begins only when the first has ended. With the second node manager running a tenth of the time, the job failed as it had then: "needs 2 workers, but has had fewer for 60 s". | That test lets Spark's start wait for both executors, and passed under the same slowdown. Its assertions and the job's limits are the same. |
| The set-up of `AwaitedWorkersTest` timed out. | It passed twice. Its cause, a dead executor's block manager that Spark keeps, is still only inferred. But six more classes still had the old wait. | `LocalCluster` has only the wait that ignores dead executors. |
| One of the tests named `*IT` failed, and left no name. | None failed in our reruns. In a full CI run at a load of about 170, the first test of `LauncherIT` then timed out after 300 s. The first command of a new installation archives its classes, and the others wait for it. By the files' times that took 305 s, since it runs just as all other checks compile. A rerun in the same folder finds the archive, which would explain why the earlier failure never repeated. Nothing proves that it was this one. | `.ci/tests` makes the archive before the first test. No limit changed. |
| Surefire did not end after `InterruptedAppendTest`. | It ended in our one run. **The cause is not known.** | The next hang has a dump. |
| Three [reruns after an upgrade](stored-formats.md#reruns-on-the-same-disk) asked needlessly. | **A wrong guess** was that a statement's digest depends on the ids that earlier statements have used up. Four statements each kept one digest at 25 offsets of those ids, in two processes. A hard link to an input's file does change all four digests. If that trial's 15 cases shared an input that their set-up linked or wrote again, just the overwrites of their own input would ask, since appends compare their rows. Its script was not kept, so **this is not shown.** | Nothing. It was a trial, and is no test of CI. |

## A name for every failure

`.ci/side-by-side` ends its output with each test that failed, and each class that began and never ended. At a deadline it dumps the threads of the JVMs that still run, names the lines of tests among them, and ends the command.
We tried it with three tests, of which one failed, one halted its JVM and one slept for ever. All three were named.

| option | |
| --- | --- |
| Surefire's time limit for a fork | Not used. A fork runs many classes, so the limit would be most of the run, and it would miss the checks that are not Maven's. |
| JUnit's default time limit for each test | Not used. It only interrupts, and misses a hang between tests. A limit that is safe for the longest test on a starved machine would come hardly sooner than the deadline. |
| **One deadline for all commands** | Chosen. It fails no run that could have passed in time. Tests that have a limit of their own now print all threads when they reach it. |

## A result that just fits, where tasks claim their units

`ClaimedBoundedJoinTest` wrote a result, and then the same into a disk of exactly that size. It failed in CI on two lines of Spark, because the second result was larger: the size depends on which units share a file.
The test was wrong, since that disk really was full. It now checks the refusal, and, as a review asked, that a result which fits amply is written. The exact fit is still tested with `claimUnits=false`.

## A second hot key in the SQL tab

`StrategyTest.theSqlTabShowsWhatTheJoinDid` failed once in CI, on Spark 4.1. It saw two keys that were hot in both, and the second had three rows a side.
The suspects were two recent changes of placement, state that another test had left, and the sample. **It was the sample,** whose positions follow from a seed that each JVM draws.
Under some seeds it sees far fewer of the hot key's rows than there are, which lowers the threshold, and also most rows of a small key. That key then gets a tile, and the metrics say so truly.

| try | outcome |
| --- | --- |
| the seeds 1 to 150 | All passed. |
| a model of the sampler and the threshold, under 300,000 seeds | It predicted a further hot key for 554, or one in 540. |
| eight seeds that this model or a variant of it had named | 6991 gave exactly CI's figures, and 7011 gave four hot keys. The other six passed, so the model is only rough. All had the right number of rows. |
| the same eight, with `sampleStride=1` | All passed. |

The test was wrong to demand exact counts of a sample, since a profile may affect speed. It now has the profile see every row, so that no seed matters, and its assertions are the same.
A fixed seed would have passed too, but only until the sampler changes. `LogTest` and `PrometheusTest` also count hot keys; their cold keys have one row a side, and so are never listed.
