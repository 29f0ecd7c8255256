# Sharing a join between jobs

**Decision.** The jobs of a batch that read the same files and have the same key run as one ordinary join, the *widest*: all their columns, the padding that any of them needs, and only
the conditions that all have. Its sink gives each job its rows. A job that asks more is a *narrower* join, which keeps some of the widest join's pairs and pads by matches of its own.
Jobs with the same rows have each column chunk encoded once. A job that fails in a group runs again without it.

    scan --> route --> join --+--> pairs, unmatched left, unmatched right --> one encoder --> a file for each job
                              +--> narrower join 1 -------------------------> one encoder --> ...
                              +--> narrower join 2 --> a job's projection --> its own writer

## The problem

60 analysts join the same two tables, and `batch` shared only its JVM. We first wrote [a night](../harness/nights/analysts.txt), at random, and froze it: two keys, 48 left or full joins,
ten windows, ten filters, and six jobs that add a column.

## How much to share

Only the last of these was built. The others were set aside on paper.

| option | |
| --- | --- |
| One shuffle, and then each job's own rounds | Changes little, but each job fetches, hashes and encodes again. By 0.1's profile that gains 1.7x. A filter would have to be tested on pairs, which loses the tiles. |
| The widest join, and a projection for each job | Needs nothing new in `core`, and serves 40 of the 60. It cannot serve a window or a filter of the padded side: a row whose partners all fail must be padded, and its partners may be in many tiles. With the other 20 alone the gain is under 3x. |
| A kernel that runs each job's own join on each part | Each job would sort and group again, and the planner, budgets and counts would all become lists. |
| **The widest join, with one more set of matches for each narrower join** | The planner, the rounds and the counts see one join. The kernel only offers its pairs, and then its rows once their matches are known (`Candidates`). The new bits travel in the bitmaps that already go to the stage `pad`. |

The single join pays one test of a number for each part of a bucket. A narrower join first tested every pair of a tile against its window, which took 12% of the night's CPU samples;
now a large tile goes through the join's own kernel for bands.

**Where it does not pay.** A narrow window on a giant key is cheap by itself, and would wait for the whole product. So a group falls apart if its profile shows over 256 pairs for each row
and the jobs need different pairs. That number is a guess between the full-size job's 30 and the 4,000 of `three-percent`. Jobs on other partitions of a table have other files, and so are never grouped.

## The load of the narrower joins

The plan knows only the widest join's rows. If 29 narrower joins all keep one tile, that tile is 30 times its planned load. `SharedLoadTest` does this in four ways, on five one-core workers.
A cell has the load ratio in rows, then in bytes, from single runs.

| all 29 keep | before | now |
| --- | --- | --- |
| one key that is worth one tile, by a filter | 2.52, 3.02 | 1.01, 1.02 |
| one such key, by a window that no other key passes | 2.55, 3.02 | 1.05, 1.07 |
| the first rows of a key that is hot in one table, which stay where they were read | 3.10, 3.38 | 1.08, 1.09 |
| the first rows of the large side of a broadcast join | 2.06, 2.19 | within the bound |

| option | |
| --- | --- |
| Evaluate the filters in the profile, and weigh the keys | Cannot see a window, and would make a promise rest on a sample. |
| Count their output against the budgets of buckets and tiles | A budget follows the load that is certain, and this output is not. An ordinary night, where it is even and several times the rest, would defer most of its work. |
| Drop a narrower join from the group when a task has too much of it | The task cannot know what the others have. |
| **Cut the work finer, and place it without regard to where it was read** | Chosen, and the only one built. A unit is at most 1 / 4N of a worker's load for N narrower joins, so whatever they keep is either small or in many tasks. Such a join is not broadcast. |

This evens the load as hashing does, very probably and not certainly. On one worker nothing changes, and neither do the sizes while a worker has half as many cores as there are narrower joins.
Where they change most, on two one-core workers, the night at scale 0.15 took 91 CPU seconds for 99 before, and the same bytes.
The null keys of one scan task were one shuffle block, which was too large by itself. They are [now divided](bug-r10-no-budgets-under-sparks-operators.md).

## Errors

A shared join evaluates a job's expressions on rows that the job by itself would never look at, so an error there proves nothing. Rather than reproduce [Spark's rules](errors-in-conditions.md) a second
time, a job that fails for any reason of its own is dropped from the group and runs again, and only that outcome is reported. The same rule serves a refusal and a full target.
A failure of a machine is thrown instead, so that Spark runs the task again for all. Each job then publishes its files through its own commit, which compares their rows with the widest join's count and its own difference from that.

## What we got wrong

- **RoaringBitmap's `forEach` skips a run that begins just above 2^31.** With 27 bits for the row, the 16th narrower join had its bits there, and three matched rows were also padded. No count could
  notice that, and random groups of up to nine jobs never reached it. A test with every condition at once did. The sign bit now stays clear.
- HDFS reserves a whole block for each open file. 38 files a task on two cores, three times each, would reserve 29 GB of a 20 GB disk. A group now asks for smaller blocks.

## The figures

Whole commands on 32 idle cores with a local disk, single runs unless two are given. The row counts with and without sharing were equal, but these results were not checked against DuckDB.

    harness/night generate --night NIGHT --scale S --seed N      # then: batch NAME, apart NAME

| night, scale, seed | shared | apart | CPU seconds | result | goal |
| --- | --- | --- | --- | --- | --- |
| `analysts`, 0.5, 90212: 60 jobs | 16.2 s | 44.4 s | 241 for 987 | 6.5 GB for 6.2 | 2.7x; the goal is for 32 machines; see below |
| `columns`, 2, 90211: 12 jobs | 9.1, 8.2 s | 20.8 s | 151, 110 for 533 | 5.5 GB for 5.4 | 1.2 times its widest job alone (7.3, 7.0 s); at most 4 was asked |
| `unrelated`, 0.2, 61207: 10 jobs, at `575c5135` | 9.4, 9.5 s | 9.6, 9.2 s, after a first run of 11.2 | 171 for 169 | equal rows | no slower. One earlier pair gave 9.7 against 9.2 s, when each job was planned twice; it now keeps its first plan. |

This disk took the night's bytes in 2.0 s, so the night is far from that floor. On HDFS each byte is stored three times and none of that is shared, so expect less there. The results are up to 4% larger,
probably because the writers of a task divide its memory and make smaller row groups. The parts of a job's time in `BatchPlan` are guesses: they predicted 3.2x.
In a profile of a smaller night, encoding took 35% of the samples and the narrower joins' filters 9%. The six jobs that add a column took 14%, since each encodes all its columns itself.

The 60 jobs thus cost as much as 15 (by CPU) to 22 (by time) of their average. A night of H hours needs that many times the machine-hours of one job, divided by H.

**On 32 separate machines** of four cores, with three copies in HDFS, `analysts` at scale 3 (seed 50917, `de784f80`) took **48.8 s shared and 161.8 s apart: 3.3x**, where 2.5x was required and 5x the aim.
Those are single runs, and the shared one had only 31 workers. It ran as two joins, of 38 and 22 jobs, with load ratios of 1.47 and 1.68, and wrote 43 GB. All 60 row counts were equal both ways, and DuckDB verified all 60 shared results.
Then a worker lost power in the first group's join stage, and the driver was killed as that group committed. The second run found 38 jobs committed and did the rest, 69 s after the first had begun. DuckDB verified those 60 too.
An earlier build, `c105f980`, took 62.6 and 203.9 s on other machines. Both nights cost 18 of their average jobs.

**Where the time goes.** Scaled up from one machine, the CPU accounts for only about 12 of that earlier night's 63 s, and each machine stores 3.8 GB. A profile at scale 0.3 is flat: writing pairs 25%, the compiler 18%, the collector 10%,
the narrower joins' own tests 8%, computed columns 7%, and scanning and routing 5%. But the driver began the 60 commits one after another, which kept the two groups waiting for 2.5 and 4.3 s on a local HDFS. It now begins and publishes them at once, and
both start after 0.8 s. What to try next is fewer files: each task writes one for each job, so that night had 15,000 of about 2.5 MB.

**Verifying.** One result at a time leaves most workers idle, and starts an application for each. `verify --on-workers` now takes all 60 and checks twelve at once, which took 86 s at scale 0.05 on three cores.

**Faults.** `harness/night faults` kills a worker and then the driver. On a local cluster of four workers, at scale 0.05, a worker was killed in the join stage, and the driver after 16 commits. The second run confirmed those, and shared the other 44 in groups of 38 and 6.
DuckDB agreed with all 60. With two of twelve targets over their HDFS quota, those two failed and the others committed from their groups.

## Twenty clients of one server

`harness/connect` starts a stock Spark's Connect server with a fair default pool. At first its giant took only 8 to 11 s, and the slowest of 20 small joins took 1.2 to 1.6 times as long beside it, where 2 is allowed.
**That figure was misleading.** Spark pre-empts no task, and a join has about two for each core, so a giant of minutes holds every core for minutes. The giant now tests 39 billion pairs, outlasts
the small joins, and is then cancelled while they run again. These are seconds, on six cores of a busy machine (`CORES=6 CLIENTS='--head-starts 2 15 20' harness/connect 0.003 0.6`):

| | alone | beside the giant | as it is cancelled |
| --- | --- | --- | --- |
| two tasks for each core | 4.3, 2.8 | **35.3, 28.1** | 3.3, 4.9 |
| `maxTaskRows=1000000` | 4.4, 2.5, 2.5 | 3.4, 3.1, 2.4 | 2.6, 2.4, 2.0 |

A later build, under more load, gave 4.1 to 4.3 s alone, 3.9 to 5.1 beside the giant, and 3.3 to 5.0 as it was cancelled. What short tasks cost the giant is not measured. Every small result had the right number of rows, and no cancelled giant left a result.

| option | |
| --- | --- |
| A task ends after its present unit when another job waits | The units are a quarter as long as the task, an executor does not know who waits, and the rest runs only after the whole stage. Not built. |
| Short tasks whenever the scheduler is fair | A batch is fair too, and would pay for them with 60 times the files. |
| **A setting, which the server's documented command has** | Chosen. A tested pair counts as 1/16 of a row, and a written one as 1/256. |
