# One plan, one exchange, one scheduler, one ledger

**Decision.** A join's path is a value, `JoinPlan`. Every shuffle goes through the interface `Exchange`. One `Scheduler` for the application runs every stage, and a stage
is a handle. One `FileLedger` has the files that count. `spark/execution` is divided along those parts. No result changed.

## The problem

At full size the machines were idle for 47% of the job. The cures that we plan all change the control of a join: bytes that move while they are made,
mappers that run again while other cores go on, and jobs with priorities. In 0.4 each would have had to be made in several places.

| in 0.4 | now |
| --- | --- |
| `JoinRun` chose the path three times, from settings that it kept as strings, and had two drivers for a write. | `JoinPlanner` chooses, and one driver runs any `RoutedInput`. A lazy and an aggregated join share their steps with each other. |
| The scans of keys first and of a streamed join each collected, compared and checked their mappers' counts. | `SplitScan` does that, with one tally. |
| Four shuffles went around the class `Exchange`, and a shuffle of matches was a negative round. Four kinds of mapper added their own end markers. | `Exchange.write` takes frames and a `Kind`, and adds the markers. |
| Three loops submitted, watched and repeated stages, and each blocked its caller. | `Scheduler` has the loop. `ListStage` and `ClaimingStage` say what a look at each does. |
| The files that count were in four lists. The record for resuming kept two more sets of what it had seen. | A page of the ledger for each stage, which refuses work that it has already. |

## The options

**A thread for the scheduler, or for each stage.** Either would look after a stage while its caller does other work. But Spark takes a job's group, pool, tags and settings from the
thread that submits it, and cancellation relies on those. The placement, the timeline and the record for resuming also assume one thread. So the scheduler has none: a thread that waits
for one stage moves all that it has started. The price is that nobody repeats a hung task while that thread plans. We built only this design.

**One exchange that owns all of a join's shuffles, or a handle for each.** The shuffles have four lifetimes: the filter's stage, a wave, the routing, and the run. Those of a lazy join
outlive the run. An owner would have needed a method for each. A `Shuffle` is removed by whoever has written it.

**One rule for the winner.** We expected the ledger to replace `UnitLedger`, `TaskResults` and the mappers' accumulator. It does not. They are three ways in which a result arrives, and
`UnitLedger` also decides races between an attempt and its copies. The ledger takes what they deliver, and is the one place that the commit and the record read.

**One class for a split.** `SplitJoin` is an interface instead. `SplitScan` has what the two scans share: the sink, the tally and its checks. What remains of `TestedRows` and `StreamedSplit`
is how each decides about a row, by a filter or by a table.

## What it cost and gained

**We expected the code to shrink by 900 lines. It grew.** These are the lines of `spark/execution`, `spark/stage`, `spark/shuffle` and `core/round`, without blank ones, imports and comments.

| after | commit | lines |
| --- | --- | --- |
| 0.4.0 | `a1e77df0` | 8,330 |
| the division into packages | `55193f2e` | 8,349 |
| the scheduler and the exchange | `39fe652e` | 8,571 |
| the plan, the tally and the ledger | `2392d3e3` | 8,714 |

Little text had been repeated. The three loops differed in nearly every line, since each watches for other faults.
A loop that can be left and entered again must keep in fields what a blocking one keeps on its stack.

A cold `join` of `nightly` at scale 0.02, on eight cores of an idle machine, took 3.35 s before and 3.47 s after. Those are the medians of eight runs each, in turn. The ranges were 3.19 to 3.72 and 3.11 to 3.65,
so we cannot tell the two apart. Three things changed on purpose:

- Spark's jobs and stages have the names of their phases.
- The stages `footers` and `regroup` interrupt the tasks that they cancel, as all others did.
- The shuffle that merges samples or key counts has checksums, and is removed when it has been read.

## Where the next changes go

| change | place |
| --- | --- |
| Mappers push, or reducers pull early. | Another `Exchange` for `Kind.ROWS`, chosen in `Exchange.of`. A stage that pulls can be in flight beside the mappers. |
| A span covers adjacent buckets. | `Fetch.Span`, and `ShuffleRange` under `ShuffleBlockReader` |
| A failed fetch is tried again before Spark hears of it. | `ShuffleBlockReader.SpanReader`, which must not repeat the frames that it has given |
| Lost mappers run again while other cores go on. | A map stage that `ClaimingStage.look` starts beside itself |
| Jobs have priorities. | `Scheduler.submit` sets every job's properties, and the scheduler has all stages in flight. |

## What is left

- Stages that overlap share one `TaskClock`, so the one that ends first gets both stages' times. Each is even by itself, and does not see the other's load until that is counted.
- A prediction takes the best plan. It does not know if the run will give a streamed join up, for the sake of waves or because its table proves too large.
- Each join still has its own `WorkerPool`, and takes all free disk for its own.
- `JoinSpec.isLazy` means a fixed order, and `Tuning` derives the size of a part and the threshold for two passes from `batchRows`.
