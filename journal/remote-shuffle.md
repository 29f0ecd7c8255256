# Remote shuffle services

**Problem.** The join assumed three things that only Spark's own shuffle gives: any number of attempts, a mapper's records in order, and any range of mappers.
The facts about Celeborn come from its source, and those about Uniffle from the report of the bug. Neither service was run; `RemoteShuffleStandIn` has their rules.

## Attempt numbers

Uniffle refuses a writer whose attempt number has reached `spark.task.maxFailures`, and each decline raised that number.

| option | |
| --- | --- |
| Park the third attempt until the stage is submitted again | The earlier design, now deleted. Declines still used half of the numbers, and a parked task waited for every running one. |
| Mappers claim their splits | Not built. It alone would end declines, but spans, checksums and reruns all find a split by its mapper's number. |
| Replace the task set's list of exclusions | Not built. It is a final field, and Spark aborts a stage whose task is excluded everywhere. |
| **A declined attempt gives its number back** | Chosen. Spark takes the number from the length of the task's list of attempts, so the attempt is taken off that list. |

That is the jar's second change to the scheduler's state, and [an earlier entry](workers-claim-units.md) rejected it for that reason. It is made only under a foreign shuffle manager,
and only to evenjoin's own map stages. In `RemoteShuffleAttemptsTest`, only attempt 0 may write, and the join survives twelve declines. Mappers are still declined, and route stages idle as before.

## Order

Most readers sort their frames or need no order. Three did depend on it:

- The copy of a computed side. Its frames now have positions, and one that comes early waits on disk.
- The answers of keys first's bits. They are now sorted by the position of their chunk. The checksum there covers the entries and not the answers, so a wrong order would have gone unnoticed.
- The end marker, which was taken to prove that its block was whole. It now counts the block's frames.

Routing in two passes, and so the host shuffle, is off under a foreign manager. Regrouping goes through files.

## Ranges

Celeborn sorts a partition for any closed range, and its integrity check refuses ranges that overlap. A reader now takes the whole partition and drops other mappers' frames, unless it wants less than about a quarter of a large one.
It then reads one mapper at a time, which still makes Celeborn sort, but cannot overlap. The copy of a side gets a partition for each block. The two constants of `RemoteRequests` are guesses.

## Failures

- A service's own `IOException` ended the stream, and the missing marker then blamed the mapper's executor. Now it reaches the service's client, and a damaged block names no executor.
- The plugin leaves map output registered if Spark says that it is stored reliably, or if the external service of a silent executor still answers.
- A fetch from an executor that Spark has removed names it, so that Spark can excuse a decommissioned one. Of the plugin's changes, only the detector's part has a test.

## A second check

Stand-ins that were written before these changes now pass too. On Spark 3.5, with three of four executors busy, no attempt number was refused. With records in random order and each shuffle lost once, the rows were exact.
Sixteen joins, read and written, had no overlapping ranges.

## Left open

`FetchInOrder` and `MapOutputsExec` read shuffles of Spark's by mapper. The rows of those have no positions, so under Celeborn the first cannot give two readers one order.
