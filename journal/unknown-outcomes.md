# Iceberg commit requests that arrive late

**Decision.** Once a job has sent its commit to a catalog, it deletes nothing, whatever the answer and whatever the table shows.
It looks for a concurrent writer just before it sends, so that nearly every loser still cleans up.
Task attempts that lose are shut out by a rename where there is one, and delete their own file where there is none.

## The problem

An outside test left an Iceberg REST table unreadable. Our overwrite's request was delayed and timed out. Someone added a column.
The job saw a changed table, concluded that it had lost, and deleted its files. Then the request arrived, and was accepted.

The wrong guess was that every catalog's commit is a compare-and-set on the whole table, as a JDBC catalog's is. A REST request
carries conditions instead, and ours had two: the table's UUID, and the snapshot of `main`. The tests with lost answers ran only on JDBC.

## What could prove that a request will never be accepted?

| option | why not |
| --- | --- |
| Compare only what the request asserts: `main` has moved | A rollback moves it back, and the request is accepted. Tested. |
| Someone else has created the table | It can be dropped, and the request then creates it. That holds for JDBC too. Tested. |
| Another writer has taken our sequence number | Iceberg's REST server accepted our snapshot all the same, after the rollback. Format version 1 has no numbers. |
| The catalog has refused the request | A client library or a proxy may have sent it twice, and the refused copy be the second. Tested. |
| Commit something that makes the request fail | A request cannot assert a value that only ever grows. Whatever we change can be changed back. |
| **Nothing: keep the files** | Chosen. |

A look at the table can prove that a job has committed, but never that it will not. So the look now only chooses the exit code. A
timeout is exit code 5 unless our snapshot is there. A refusal with another writer's rows in the table is still exit code 2, since
otherwise every lost race would be unknown. That answer is wrong only if a second copy is on its way and someone undoes that
writer's commit, and the table then gets a whole result.

The cost is the files of a job that is refused, which stay until `remove_orphan_files`. The look before sending keeps that to jobs whose
commits are a round trip apart. It also made true on REST what the docs said: a column added during the job makes the job lose.

The fault tests of tables now run on JDBC, REST and S3. Of the 66 cases of the table tests, 19 failed before the change. A related
bug that they found: a job that proposed again after a refusal deleted its first proposal's manifests, which a late copy of the
first request still named.

## The files of attempts that lose

A speculative attempt, or one on a worker that was thought dead, may write after the driver has listed the job's folder and deleted
the losers. It could even create the folder again.

- **Local disk and HDFS.** Tasks write in `data/JOB.attempts`, by a call that makes no folder. The winners move to `data/JOB`, and the
  rest is renamed and deleted. A late attempt fails, and leaves nothing.
- **Object stores** have no folders to take away. The driver deletes a marker object and then lists; a task uploads and then looks for the marker.
  One of the two sees the loser's file and deletes it. A task that deletes its file also fails, so it can never be a winner.

**What no design can do.** An object store accepts an upload from anyone with the credentials, at any time. If a late attempt dies between its
upload and its look, nobody who is left knows of the file. Letting only the driver complete uploads, as S3A's magic committer does, would turn that
file into an unfinished upload, which is billed too. And the files of a driver that is killed must stay, since its request may be on its way.
Neither kind is in any snapshot, and Iceberg's `remove_orphan_files` removes both.
