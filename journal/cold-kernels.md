# Kernels that ran uncompiled

**Decision.** A loop goes to the quick compiler after 1,000 turns, long before it can go to the optimising one. From 16 cores on, a second thread warms up the streamed join.
**The figures here are from seven cores.**
This follows [the fixed cost of a cold join](fixed-cost.md).

## The problem

On 32 cores, short narrow jobs took 25 to 30% more CPU time than in `4dc6c761`. In cold profiles of the logs, the tasks spent 13 to 30% of their time in the interpreter or in profiling code.
We call that *cold* time. It was larger than any compiled method, and had two causes.

- **Small kernels skipped the quick compiler.** In the compiler's log, `KeyHash.addLongs` went from the interpreter straight into the optimising compiler's queue. A loop needs 60,000 turns for the quick compiler,
  but only 40,000 for the optimising one, and 15,000 with our options for many cores. We take the precondition to be that a compiled caller has already given the method a profile.
  All cores then interpret it while it waits. A different loop of three lines took 1 to 2.8 s in nearly every run.
- **The warm-up only shuffled.** Six of the ten logs are streamed, so all loops of the table were cold.

## The thresholds

This is `analysts` 0.5 with 32 task threads on seven cores of a busy machine. That starves the compiler, and so overstates its delays. Each cell has the CPU seconds of two runs in turn.

| | cold | compilers | the process, user |
| --- | --- | --- | --- |
| `4dc6c761`, just before the others | 4.2, 4.1 | 20.0, 18.0 | 50.8, 45.7 |
| without the options for many cores | 4.5, 4.5 | 21.3, 21.5 | 48.9, 48.2 |
| with them | 9.0, 6.5 | 15.3, 15.6 | 49.4, 45.7 |
| **those, and the quick compiler first** | 4.5, 4.3 | 16.4, 15.8 | 44.0, 41.2 |
| the options for many cores, and 60,000 calls before a method is optimised | 10.3, 10.4 | 12.9, 12.4 | 47.3, 47.7 |
| all three | 6.0, 6.5 | 14.3, 14.3 | 44.3, 48.3 |

The three options of the chosen row were measured together. With seven or eight threads, the threshold for loops alone and the one for the queue alone each gained no more than the noise.

On three cores, in six pairs of processes that ran at the same time, the three changed the time by 2% at most, either way. So executors keep the defaults.

## Warming up the streamed join

`StreamedWarmUp` takes 1 s of a core, and the compilers 1 to 2 s more. These are single pairs with eight threads and the old thresholds. The build also had [the new gatherer](padded-keys.md#the-gatherer).

| | `labels` 1.5 | `shoppers` 1 | `enrichment` 2 |
| --- | --- | --- | --- |
| cold seconds: before, after | 5.5, 2.8 | 7.3, 4.5 | 4.0, 2.5 |

The next table has all the changes, with eight threads. The streamed logs had the options for many cores. The machine's load varied much between the rounds, so compare only within a pair.
`bid-requests` and `time-sorted` had not been profiled before. One result of each workload was verified against DuckDB.

| | seconds: before | after | cold: before | after |
| --- | --- | --- | --- | --- |
| `enrichment` 2 | 9.7, 10.6, 6.4 | 9.6, 9.6, 6.2 | 3.1, 3.9, 2.4 | 1.9, 1.9, 1.2 |
| `labels` 1.5 | 9.7, 7.6, 5.8 | 9.0, 5.5, 5.6 | 4.1, 3.4, 3.5 | 1.9, 1.6, 1.5 |
| `bid-requests` 1 | 7.7, 7.6, 6.2 | 7.0, 6.9, 7.3 | 3.4, 3.7, 2.8 | 1.9, 2.2, 2.3 |
| `time-sorted` 1, which is shuffled | 7.3, 6.3, 7.1, 7.0, 6.4 | 7.9, 7.0, 6.8, 7.0, 6.9 | 2.0 to 2.4 | 2.0 to 2.3 |

**A shuffled join pays about 3.5 CPU seconds and gains nothing,** which was 4% of its time where no core was idle. So the second thread needs 16 cores, and not eight as in these runs.

## What failed

These ran with seven or eight threads, on two or three logs, twice each.

| | |
| --- | --- |
| 200,000 calls or turns before anything is optimised | The compilers took 4 to 8 s less, and cold time rose by 2 to 6.5 s. |
| `FreqInlineSize=70` | The compilers took 1 to 2 s less, and cold time mostly rose by as much. |
| Less inlining and unrolling together | The compilers took 1 to 6 s less. The noise could have hidden a tenth in the compiled kernels, which a long job would pay. |
| No profile of branches | Within the noise. |

**Wrong guess.** We expected the writer to have a large cost left. Apart from zstd's search, no method of it has over 3% of the tasks' time on `look-back`, or over 4% on `enrichment`.
We gave it loops without a list of indexes for consecutive rows, and let its buffers double, since it allocates about 4 of the 9 GB of `look-back` 1.5. That gained nothing, and is on the branch `wide-dense-loops`.

| the writer's CPU seconds, in two pairs that ran at the same time | `look-back` | `shoppers` | `enrichment` |
| --- | --- | --- | --- |
| as it is | 19.0, 21.4 | 11.5, 10.5 | 7.9, 8.2 |
| with those changes | 18.5, 21.6 | 11.1, 10.8 | 7.9, 7.8 |
