# The record of a run

This replaces most of [the first design of run ids](run-ids.md). Its decision was [made anew](run-decision.md) after it had refused sound programs.

## The problem

Independent tests showed nine ways in which a retry doubled or deleted rows and reported success. They had one cause. A digest of the plan found the evidence, the evidence lay among the data, and no evidence meant "run".

## The design

The target and the id alone find `RunRecord`, beside the target. `RunDecision` reads all its entries, before the work and again in the commit. An entry that no statement of this try has claimed stops every statement that is not its own.
So a digest can only turn a question into a skip.

| question | options | chosen, and why |
| --- | --- | --- |
| When is the entry written? | By renaming `moves.json` at the end, or before the commit as well. | Before. `moves.json` lies inside the target, so a crash and a rewrite of the whole folder would leave nothing. |
| Who settles an entry whose job has died? | The cleaner of dead jobs, or the next try. | The next try, after it has fenced the job. A cleaner has only its own folder, and a program without the jar removes that. |
| Did that job commit, if none of its files is there? | Always ask, or keep a witness. | The entry names one old file. While that is there, nothing has replaced the folder, so the job had not begun. |
| What is a try? | An application or a session. | A session. A server runs a job and its retry in one application, which would count as having written every entry. |
| Its files are gone. | Skip, run or ask. | Ask. Skipping loses the rows of "truncate, insert", and running doubles them after a compaction. |
| But "truncate, insert" must succeed. | Infer it from empty partitions or from the files' times, or record it. | `NoteDeletions` records it. A renamed partition and another run's `TRUNCATE` also leave an empty partition. |
| The folder itself is gone. | Ask or run. | Run, as 0.3 did. Programs delete their output before they write it, and Spark 3.5 does so in `saveAsTable`. A job that moves its result away is therefore still applied twice. Requiring equal inputs would stop every chain of such writes at its second step. |
| Two appends of one session differ only in constants or tables. | Run or ask. | Ask, as 0.3 did. A program that retries in a loop with a new start time looks the same. |

## Wrong guesses

- The first identity left projections out altogether. That made a constant below an outer join equal to one above it, and two columns of a union equal if they were so in its first branch. `anotherStatementIsNotSkipped` has both.
- Skipping a write that its run has since replaced looked free. But a later statement that cannot be skipped, such as an overwrite of an Iceberg table, would read the scratch folder's last rows. `RefuseLaterInput` stops it.
- On an object store, an entry that was done but whose job had not ended was at first run again. If that job was alive and ended meanwhile, both would have added their rows. Such an entry is now skipped.
- An entry whose files its run had dropped was at first deleted. An independent test broke that three ways. A job that drops and fills one day after another was refused, since the other days' entries were unclaimed.
  An append before "copy, drop, rename" ran again beside its own copied rows. And a write ran again on an input that its run had since emptied. The entry now stays, and its statement runs again only into vacant folders, from inputs that the run has not dropped.
- "Overwrite, append, the same overwrite" in one session at first skipped the third statement, as the same test showed. Running it would delete the append if the session were retrying the first two, so it asks.
- That error at first offered `keep`. An independent reading found, and a test confirmed, that a retry then applied a repeated `v + 1` a third time, since one statement claims both entries. The choice was deleted: a repeated overwrite needs its own id.

## How often it asks

`RandomRuns` kills random programs of three writes at their calls to the target, on a local disk, HDFS and a simulated bucket. It requires that the retry never asks if nothing has happened in between.
After another run's append, it may ask only if the killed write was an overwrite of partitions, or in the bucket an append. After a compaction or with other digests it may ask, and must then change nothing.
It drives the commits directly, so drops, catalogs and new columns are only in `RetriedJobTest`.

## Cost

Each write under an id lists and reads its run's entries twice, finds one old file, and forces one small file and one rename. That was not timed.
