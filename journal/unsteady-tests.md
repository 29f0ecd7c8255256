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
The test was wrong, since that disk really was full. It now checks the refusal, and that a result is written although the limit and the reported free space are exactly the first one's size. That disk takes the bytes that the second may have more.
A disk that also fails at exactly that size is tested with `claimUnits=false`.

## Expected failures that showed by luck

The expected failure for [the bytes that a filter keeps in a streamed join](bug-04-bytes-that-a-filter-keeps.md) did not show in one run of CI on Spark 3.5, nor in eight runs of eight alone on that line.
It compared the bytes that the largest task had read with twice a worker's average. With files so small, that depended on how much the reader fetched beyond what it needed: the largest task had 0.85 of the limit, or 1.31 with `wholeChunks=always`.
We did not find what made it show on Spark 3.5 in other runs. A setting that another test leaked was a wrong guess, since that test runs later.

The test was wrong in any case. With a filter that keeps 40,000 rows, a streamed join cuts that split again just as a shuffled one does, and no task is too large. The bug is that the cap lets one worker take all the pieces.
`FilteredScanTest.andInAStreamedJoin` now gives the costs of `StreamLoads` to the cap, without threads or files. One worker of six gets 16 pieces of 16, where 5 would keep the bound.

The other expected failures of load, losses and hangs were read for the same weakness.

| test | weakness | now |
| --- | --- | --- |
| a fast executor that reads a join or a union | Any killed task released the slow executors, and one that had no task yet was unknown to the cap. | All begin together, and only a decline by the fast one in that stage releases them. It read 448,000 rows of the union and 209,000 of the join, against a limit of 300,000. |
| five in `LostShuffleTest`, and one each in `CancellationTest` and `SharedClusterTest` | Any failure counted as the bug, even wrong rows. | Only the bug's own message or load counts. |
| two in `HungWorkersTest` | A query that failed counted as one that hangs. | Only one that still runs counts. |
| `FrozenExecutorTest`, for a shuffle that Spark cannot repeat | It is no expected failure, but would have passed if the plugin had missed the pause. | The pause lasts until the executor is excluded, and the rows must be the first computation's. |

The limit of 2 s for which a full executor awaits the others needs no change: it runs only while none of them has a task, and a lapse costs one task of 32, where the test has room for five.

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
