# Making room in the Spark module

**Decision.** The module `spark` has a package for each job, what makes rows is separate from what writes and commits them, and the plans
of the case files are checked in. Spark's own rows reach the writer in one ordinary Spark job, and no longer through a join.

## The problem

Whole statements, key filters and resumption would all have changed the same few files. In 4dc6c761:

- `spark.sql` and `spark.operator` had 85 files, for planning, inputs, reader guards, reruns, catalogs and the digests of statements.
- 44 rules were injected by one method, with no word on their order.
- Only a join could feed the writer. After a bad value, `DirectWrite` made an anti join of Spark's rows with an empty table, on a null key.
  So those rows were copied for the profile and routed once more before they were written.
- `SparkWrite` had a second copy of the steps of a commit: the baseline, the latch and the publication.
- No test showed a whole plan, so a rule could change one unnoticed.

## The packages

The first guess was that files could move with no other change. They could not, since the policy, the inputs and the watch on reruns
all referred back to the operator. Five small changes broke those cycles:

| reference | now |
| --- | --- |
| The policy asked the operator for a join's fingerprint. | The policy has that function. |
| The policy asked `SparksRun` whether it was planning. | `plan/WithoutOurJoins` holds that flag. |
| Reruns and inputs matched on `EvenJoinExec`. | They match on the trait `rerun/JoinOperator`. |
| `OnClause` matched on `OncePerGroup`, which runs the operator. | It matches on `plan/ConditionMarker`. |
| `FileSide` waited for subqueries through `ProjectedJoin`. | Both call `input/Subqueries`. |

That left 26 of 41 files in `sql`, and 12 of 44 in `operator`. `StatementDigest` includes the class name of each logical node and expression,
and digests are stored. So no such class moved, and none may move without a stable name in the digest.

One list of rules for each package, injected as a whole, would have changed their order: the rules of `sql` run before, between and after those of
other packages. So a package's list has a group for each step, and `EvenJoinRules` calls the groups.

## The plans

| option | result |
| --- | --- |
| Spark's whole text of a plan | Not tried. It has paths, ids and each version's way of printing expressions. |
| An outline, with a file for each Spark version | The outlines of 3.5 and 4.1 differed from those of 4.3 in about 40 and 17 of 2,430 lines, all in Spark's operators and in the text of conditions. Each change would take a build for each version. |
| An outline of the newest version; older ones must have the same joins, writes and reasons | Chosen. |

Each of the 60 queries is planned in three modes. By default the tables are so small that Spark broadcasts them, and the forced mode skips the
policy. So a third mode has no broadcasts and no least sizes, and lets the evidence decide. The classes of 4dc6c761 wrote the files.

The first files were not stable. Written on two cores and compared on eight, one join broadcast its other side, because a table had a file for each
thread and so another size. The test now fixes the number of files.

## One write

    BatchProducer                   FileProducer
    PlannedJoin -------+
                       +----------> BatchFiles --+
    SparkRowsProducer -+                         +--> CommittedWrite
                                    SparkWrite --+

`SparkRowsProducer` could have run in `StageRunner`, like every other stage. But that hides from Spark that a shuffle is indeterminate, and keeps
finished tasks when it submits a stage again. Here no checksum of a copy would catch the mixture. So it submits one ordinary job, and afterwards
requires that no winning attempt is older than a shuffle output under it.

`SparkRowsWriteTest` loses all map output of a salted shuffle after two of six tasks. With that check removed, it failed in both of its modes:

| Spark's checksums of shuffles | without the check | with it |
| --- | --- | --- |
| off, as in Spark 3.5 | A wrong result was committed. | The write starts over, and is exact. |
| on | Spark gave the job up, and the write failed with `JOB_FAILED`. | The write starts over, and is exact. |

Three things changed with it. After a bad value, the result has a file for each of Spark's partitions that has rows, the load cap does not apply to
the stage that writes, and the manifest's report has only the number of rows. Besides, a batch's writes by Spark now count in the metrics of commits.

The check is coarse: any loss of map output during the job repeats all its writing. That is acceptable for a rare fallback. Before ordinary statements
take this way, a shuffle that is known to repeat should be exempt.

### What the anti join had also provided

An independent check found no wrong row, but four things that had left with the join and its `StageRunner`:

| lost | effect | now |
| --- | --- | --- |
| `RetryPolicy.ForStage` | Two refused files failed the write with `WRITES_REFUSED`. The job's retries take that error as final, since they assume that the stage has waited. | The producer submits its unfinished tasks again, after the check for a mixture. |
| The interrupt on cancellation | A cancelled task that waits for a lost machine would keep its core. This was read, and not reproduced. | It is set. |
| `BoundedJoin` | A result that filled the disk gave `DISK_FULL`, and not `RESULT_TOO_LARGE`. A request's limit on rows was ignored too, but only `evenjoin join` sets one, and it never takes this way. | `BoundedRows` |
| The report's figures | The page claimed a measured load of 1.00, and inputs of 0 rows. | It says that nothing was measured. |

The coarse check was tried on three real executors, with speculation, 240,000 rows and at most 12 kills. Every result was exact. The machine was busy, so the times are rough.

| an executor is killed | stock Spark | 4dc6c761 | `SparkRowsProducer` |
| --- | --- | --- | --- |
| whenever 18 new files have appeared | 1 kill, 11 s | 1 kill, 8 s | 12 kills, 6 attempts, 116 s |
| 2 s after all three are up | 4 kills, 31 s | 12 kills, 126 s | not run |

So both start over while Spark computes the rows, and the time of writing now counts too. Two ways to keep finished tasks were considered, and not built. Exempting a plan that is known to repeat would let
a judgement switch off a check of the data. `ChecksumRowsExec` rounds sums of doubles and does not see where a row is sent, so it does not prove that two runs agree. An exact checksum of each row with its partition would.

## The hooks

`Exchange` is a class and no interface, since it has one implementation. `StayingRows` is called twice for each batch, and has the loop that `Router` had.
This is the CPU time of `Router.route` in nanoseconds a row, with one long key and batches of 4,096 rows. The builds ran in turn on a busy machine, and
each figure is the best of twelve passes in one JVM. The noise is far larger than any difference.

| null keys | 4dc6c761 | with `StayingRows` |
| --- | --- | --- |
| none | 2.65, 1.55, 2.35, 1.54 | 2.09, 1.50, 1.50, 2.53 |
| 10% | 4.04, 3.58, 3.08, 3.43 | 3.41, 3.05, 3.11, 4.02 |

## The cost

The main code of `spark` gained 1,682 lines and lost 870, and that of `core` gained 69 and lost 24. `JoinRun` went from 430 lines to 258,
`CommittedJoin` from 371 to 209, and `PlanInput` from 144 to 72. The anti join had taken 8 lines, and `SparkRowsProducer` takes 144.
