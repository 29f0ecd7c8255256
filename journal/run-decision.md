# Deciding whether a statement has happened

This replaces the decision of [the record of a run](run-record.md), and keeps the record.

## The problem

An independent test of retries found eight sound programs that 0.3 finished and the record refused, three of them on their first try. The decision had seven places that refused, each added for one case. They shared two mistakes.

- An entry was claimed by its statement's id, so one statement could have only one entry. Any repeat had to be skipped or refused.
- They asked whether a statement might have happened, and not whether that would matter.

## The design

A try claims entries by their jobs, in order, one for each statement. `RunDecision` then asks three questions: is an entry this very write, may one be, and would it matter?

| question | options | chosen, and why |
| --- | --- | --- |
| Is a repeat within a session a retry? | Never, always, or act so that both readings are right. | The last. "Never" is the simplest, but doubles the rows of a program that catches an error and loops, which 0.3 promised to stop. The two programs make the same calls, so nothing can tell them apart. |
| When is an overwrite right under both readings? | If its plan does not read its target, or if no way leads from its target to its inputs. | The second. "Scratch = t + 1, t = scratch" has no statement that reads its own target. `RunLineage` follows the session's reads and writes, and counts an emptied input too. |
| May local rows come from the target? | Always, or once the session has read it. | Within a session, the second, so that a status can be written twice. Between sessions, always: a read from before the id was set is not known. |
| Does an unclaimed entry stop a write to other partitions? | Yes or no. | No, if the statement names its partition or is an overwrite that does not read the target. A dynamic overwrite is judged in its commit, when its partitions are known. |
| Another run has replaced an overwrite's result. | Ask, run or skip. | Skip, if that run's receipt shows it. Running would delete the later load. Queries of the target then fail, since they would get the other run's rows. |
| Threads of one session. | Recognise each other's open entries, or take turns. | Turns, for the decision and the commit only. An entry that was withdrawn and added again could pass for a dead job's. |
| A table is moved without its record. | Follow `RENAME`, or leave a copy inside. | The copy, which also follows `mv`. It is a file and no folder, since programs delete a folder's files one by one. |

## Wrong guesses

- Letting a retry leave statements out looked free. But if each day comes through one scratch table, the missing day's append is the same statement as a finished day's, and would be skipped. A statement now asks if its try has departed from the earlier one in its input.
- Another run's overwrite in the place of an entry's files seemed to prove that it had come later. But if the folder is deleted and both runs are tried again, the earlier one fills it first, and the later one was skipped. An entry now says whether it is such a refill (`anEarlierRunThatFillsItsTableAgainHasNotReplacedALaterOne`).
- The manifest's run id was a second decision, which would have skipped a repeated overwrite after the record had let it run. For Spark's writes it no longer decides.

## What still asks on a first try

An append that its session repeats on other inputs or with other constants, and an overwrite that feeds on its own result. In both, the next step of a loop and a retry give different rows.

## What no decision can see

- A retry within a session whose append has other operators, as after a view was redefined, makes the same calls as a program that loads two sources through one view. 0.3 ran both, and so do we.
- A program that reads its target without Spark, and overwrites it from those rows in a retry within its session, makes the same calls as one that writes its status twice.

## Cost

Each write under an id forces one more small file, and lists the top of its target three more times. A session that has used an id keeps the root paths of each query. Neither was timed.
A retry fails if it counts a scratch table between two skipped overwrites. Before, it got the wrong count.
