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
and the jobs need different pairs. That number is a guess between the customer's 30 and the 4,000 of `three-percent`. Jobs on other partitions of a table have other files, and so are never grouped.

## Errors

A shared join evaluates a job's expressions on rows that the job by itself would never look at, so an error there proves nothing. Rather than reproduce [Spark's rules](errors-in-conditions.md) a second
time, a job that fails for any reason of its own is dropped from the group and runs again, and only that outcome is reported. The same rule serves a refusal and a full target.
A failure of a machine is thrown instead, so that Spark runs the task again for all. Each job then publishes its files through its own commit, which compares their rows with the widest join's count and its own difference from that.

## What we got wrong

- **RoaringBitmap's `forEach` skips a run that begins just above 2^31.** With 27 bits for the row, the 16th narrower join had its bits there, and three matched rows were also padded. No count could
  notice that, and random groups of up to nine jobs never reached it. A test with every condition at once did. The sign bit now stays clear.
- HDFS reserves a whole block for each open file. 38 files a task on two cores, three times each, would reserve 29 GB of a 20 GB disk. A group now asks for smaller blocks.
