# Two reruns that have no fix

## An append without a run id, whose driver dies just after its commit

Take the last change that an append makes to storage. One driver dies just after it, and its user runs the statement again. Another returns, and its user runs the same statement on purpose, which must add its rows again.
Both second runs find the same files and have the same plan, so they do the same, and one of them is wrong. A later last change, such as a note at the end of the application, only moves that moment.
It would also stop a sound append after any application that was killed. A run id is the missing fact.

## A batch whose finished lines an older version has run

The batch can skip those lines, run them again, or stop. Running them again doubles each append, since a checkpoint does not list a line's files, and applies twice each line that changes what it reads.
Stopping breaks the promise that an upgraded batch [finishes the rest](../docs/stored-formats.md), and mends no row: they are committed, like those of any batch that ended before the upgrade. So it skips them, and the changelog says which results to make again.
