# Claims and the other new paths under faults

An independent check of a build with every new path on. The promises are those of [the earlier check](promise-check.md). The machine had four to six runnable threads for each core, so the runs are few and their times say nothing.

## The harness

Each run kept all 17 checks. `--conf` forced the paths, and Spark's event logs show their stages. Batches and the SQL writes of `faults run` keep no such log, so only the runs of `faults sql` confirm the stage "regroup".

| run | seed | tables | forced | requests (faulted) | highest load ratio |
| --- | --- | --- | --- | --- | --- |
| `faults run`, five workers | 81301 | nested | filter, two passes, footers on workers | 12 (9) | 1.76 |
| `faults run`, five workers | 81666 | nested | bits, regrouping | 13 (11) | 1.68 |
| `faults sql`, no control | 81302 | nested | bits, zstd, regrouping, footers on workers | 5 (3) | not judged |
| `faults sql`, no control | 81303 | nested | bits, zstd, regrouping, two passes | 7 (6) | 1.00 |
| `faults run`, three workers, after the first fix below | 81305 | text | filter, two passes | 10 (7) | 1.52 |
| `faults run`, three workers, after both fixes | 81306 | nested | filter, two passes, regrouping | 5 (3) | 1.10 |

Seed 81666 was picked before the run, for a schedule with many faults in the join stage.

## Executors with several cores

The harness's workers have one core. So a separate program wrote joins on three executors of three cores, with settings drawn at random, and compared each result with Spark's own join. It froze or killed executors, and a function made tasks
sleep or fail. One run had three clients, the fair scheduler, speculation and cancelled jobs; another had Kryo, encryption and row limits equal to the true count.
Of 50 writes, 43 were exact, and the 7 others were cancelled and left no folder. No job started over. Afterwards no claim's endpoint, prefetch thread or task memory was left.

## What broke

- **A dropped prefetch blamed a healthy executor.** One write had a fetch failure although no executor was lost. A prefetch is interrupted when its unit goes to another task, and Spark records an interrupted read in the task's context as a lost block.
  Any later failure of the task is then reported as that loss, which discards all the executor's shuffle output. `TaskThread` now restores the record. Waiting for the fetch to end would hold a core for as long as a frozen peer does.
  The same seed then gave 26 exact writes and no fetch failure.
- **Backups at their cap waited for ever** for a hung attempt, [in a simulation](../workers-claim-units.md#wrong-guesses).

## What is left

- If an attempt and its backup both hang on executors that still answer, the stage never ends. With a largest minority hung, that was 4 of 1,000 simulated stages. Nor is an attempt copied before any unit of its stage has finished.
- Spark's event log had more written rows than the result in 6 of the 43 writes, by 1 to 9%, since a backup that loses may still succeed.
- Under dynamic allocation, a write without faults may cancel its spare tasks. Spark then shows a failed job and logs a warning for each attempt, 29 in one run.
- The harness counts a join as broadcast if its mappers write padded rows, and `GOES_ON` does not see a task that waits at the cap.

## The tests that changed with claims

Their cases for fixed lists keep their assertions. With the cap taken out of `StageClaims`, the new case of `StragglersTest` fails, at 2.45 against 1.7. `ClaimsTest` plans for five cores so that its faults strike a task with finished units,
and its two tests of faults cannot pass unless they strike. `SharedClusterTest` had no case of four writes with claims and `acceptUnevenLoad=false`. It has one now, which passes.
