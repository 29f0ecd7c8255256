# An independent check of resuming, waves and run ids

The joins had 240,000 and 80,000 rows, with hot and null keys, and `resume=always`. Resumed results were compared with DuckDB's, by count and by a sum of row hashes.

## What held

| what was tried | outcome |
| --- | --- |
| A driver was stopped at some entry of its record, and its folder copied. Another process resumed the copy, with other cores, waves, hot keys, `chains` or `copyChunks`. There were eight queries, under keys first, streaming and three waves. | All 174 were exact. 148 resumed, and the rest started over. |
| A command was killed twice in turn, or terminated. | It resumed, and was exact. |
| A command was paused until its rerun had committed. | It woke, and added nothing. |
| The rerun had a changed, added or removed file, a changed lookup table, or another join type, time zone or `--never-match`. | It started over, and was exact. |
| Two processes ran six appends at once under one run id, and a third repeated them. | Each folder had the count of one run. |
| `localDiskBytes` was 3 MB, and then 20 kB. | The first was exact, and the second was refused. |
| On HDFS, a driver was killed in its second wave, and then an executor of its rerun. | It took over 87% of the rows, and was exact, with a load ratio of 1.41. |
| Eight episodes of `SECOND_DRIVER` ran with seed 50: five with two clients, which was then stopped for lack of time, and three with one client and three waves. | All 17 checks passed. One job took over 8.1 million rows. |

With two clients, no job took anything over. The likely reason is that a rerun waits for a lease no longer than the work would take again, and these jobs are short.
So a takeover from another machine is still unseen, and so is a driver that wakes after one.

## What broke

Under a run id, each of these reported success without its rows.

| fault | fix |
| --- | --- |
| A program drops or overwrites a partition, and then appends a join. Its retry dropped the partition again, and skipped the append. | The receipt lists the files, and a retry fails with `AMBIGUOUS_RERUN` if one is gone. To write again unasked would double the rows after a compaction. |
| Another application's statement was skipped if it differed only in a struct's field, a sort's direction or `DISTINCT`. The id rested on a digest's form, which was made to be coarse. | The id also has the plan's flags, numbers, types and names of functions. The form stays, since stored records have it. |
| `join --run-id` took the result of other tables for its own. | It compares the tables' paths. |

By reading, statements are still taken for one if they differ only in a function's code, a reader's options or an RDD's rows. Receipts were not tried on an object store.

## The tests

`LoadChecks` subtracted whatever a job gave as `resumed_rows`, so even a job without faults could have hidden load there. It now accepts such rows only after a fault in a job for the same output.
A second review found that still too lax: the job itself counted, so losing one worker excused any figure. So did an earlier job that had committed, had not reached `route 1`, or ran another query.
Each of the four has a test that failed. The rows must now come from an interrupted run of the same join, and all other jobs meet the exact count again.
After such a run the figure is still the job's own, since a killed driver's event log is incomplete. The load ratio is counted from the event log in every case.

The old script for a late kill waits until finished tasks have a quarter of the rows, takes that for half of the stage, and kills 0.6 times as long afterwards.
With small files the progress is even, so that moment came at 46% in place of 90%, and no rerun could write less than half.
Killed at 81% with `resume=auto`, the rerun wrote 20% and was exact. It still took 42 s, after 63 s. A replacement should kill at 90% of the time without faults, and allow a quarter.
