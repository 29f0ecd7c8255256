# Four cases of uneven load from 0.2, under the present rule

**Problem.** Four scripts from the review of 0.2 still report a load above twice the average. They are older than [the rule that workers are places](workers-are-places.md).
Each scenario was run as it is, and again with only its verdict replaced by that rule, computed both from Spark's event log and from the report. Each figure is one run on a crowded machine.

| scenario | the script's figure | why that is not the promise | by the rule: event log, report | the script's own verdict under `acceptUnevenLoad=false` |
| --- | --- | --- | --- | --- |
| Another query holds three of four executors throughout. | 4.0 | It averages over executors that were never free for the join. It passed only while the join waited a minute for them. | 1.0, 1.0, with one worker | passes, at 1.08 |
| Three of four executors come in the last stage, under dynamic allocation. | 2.13 | Most came late, so the bound is by available time. The first has routed both tables alone, which is 1.6 already. It passed only while the join waited. | by time 1.49, 1.42; plain 2.73 in both | passes, at 1.46 |
| The same, with nothing that announces them | 2.95 | Likewise. No release has passed it. | by time 1.55, 1.44; plain 3.25 in both | not run |
| Two of five are replaced at the start, and the other three run at 4% of their speed. | 2.01, and 2.25 at `4dc6c761` | It averages over the three slow workers alone, as the report of 0.2 did. That was the bug that it was written to show. Its own count from the event log was 1.49. | 1.47, 1.50 | not run |
| A filter keeps one day of sixteen. | 2.49 | It counts a task's scanned rows only if that shuffles over 100. One task scanned 501,760 rows and kept 7,040, so it counted in full, while 14 of that size counted for nothing. | 1.14, 1.14 | not run |
| One side is a single gzip file. | 2.56 | **This miss is real.** The report has 2.58. Such a file [cannot be divided](bug-r09-one-scan-task-has-most-of-a-side.md), which the promise excepts. | | not run |

The last two belong to one script, whose other four cases pass.

**Not chosen:** a lower cap for replacements beside a slow majority. The script needs 1.43 at most, which would only idle the two fast workers for longer.

## The tests that take their place

| scenario | by default | under `acceptUnevenLoad=false` |
| --- | --- | --- |
| held executors | `AwaitedWorkersTest.byDefaultAJoinRunsOnTheExecutorsThatAreFree`, `ChangingClusterTest.executorsThatAnotherJobHoldsThroughoutAreNoWorkers` | `AwaitedWorkersTest.aJoinWaitsForTheWorkersThatAnotherJobHolds` |
| latecomers | `StageClaimsTest.aLoneEarlyWorkerAndFastLatecomersEachKeepTwiceTheirShareByTime` | `AwaitedWorkersTest.aJoinWaitsForExecutorsThatAreYetToCome` |
| a slow majority | `StageClaimsTest.replacementsKeepTheBoundBesideASlowMajority` | |
| the filter | `UnevenLoadTest.theRowsThatAFilterKeepsAreRoutedBySeveralTasksAndAllThatItSeesAreLoad` | |

The two in `StageClaimsTest` are new, and run on a simulated clock. Before them, only fixed lists were tested against the bound by time.
