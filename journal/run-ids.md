# Run ids

## The problem

A statement's text does not say whether it is a retry or the next load. So a rerun that could give other rows had to ask, and an append that had committed just before its driver died was added again.
Only the scheduler knows, and it can now say so with `spark.evenjoin.runId` or `--run-id`.

## Where the id is kept

A whole folder has it in its manifest, which is committed by the same rename. A write into a folder that stays uses what batches already had, `FolderTarget.Once`:
the id takes the place of the statement's digest, and a hidden file that lists the written ones is made before the record of the moves is deleted. So there is no moment at which neither exists.
A driver that wakes records its moves, then looks for another record with its id, and then for that file.

## Which statement of the run is it?

| option | what goes wrong |
| --- | --- |
| The id alone. | A second statement into the same table is skipped, and its rows are lost without an error. |
| The id and the statement's number. | A retry that leaves out the finished statements, or a second application under the same id, has other numbers. Rows are lost again. |
| The id and the statement's text. | A program that puts the time into its query adds its rows twice. |
| The id and the statement's operators. Other constants or tables are an error. | The program of the last row gets an error in its retry, which says that the rows are there. |

The last was chosen, since only it neither loses nor doubles rows. The first draft overlooked a loop that runs one statement on a new DataFrame each time, whose text is always the same.
So an application that has seen a statement succeed may repeat it under the same id only on provably equal inputs.

## What proves that it is the same statement?

The first id was a coarse digest, to which details were added as they were missed: a struct's field, `DISTINCT`, a sort's direction. Reading then found three more, each of which skipped a load
and reported success: a function's code, a reader's options and an RDD's rows. So did a sample's seed, the second insert of one statement, and a snapshot named on the command line. A list of what to include cannot be finished.

`StatementIdentity` now digests every field of the analysed plan, and has a list of what it may leave out: the files' versions, the names of views, and the numbers that a session gives to `WITH` and `BETWEEN`.
A part that it does not know gives the statement no identity, so its retry gets an error and is never skipped. A function counts with the bytes of its classes, since two shells give their lambdas the same names.
The statement's number in its application was considered again as a proof for RDDs. Two applications under one id both have a first statement, so it proves nothing.

## Writes that evenjoin's writer does not take

The id once had no effect on these, so a retry added their rows again although the user had set it. That included every append without a join, and the inserts of a statement that has several.

| option | outcome |
| --- | --- |
| A marker in the table's folder, made before the statement runs. | Not built. Most retries follow a failure in the middle of a statement, and the marker cannot say whether that had committed. |
| Spark's writer with evenjoin's commit, as a batch has it. | Chosen for appends to folders and tables of files. It showed that this path failed under Kryo, in a batch too. |
| Delta's `txnAppId`, or a property of Iceberg's snapshot. | Not built. Each stays after the rows are deleted, so a retry that first deletes the day would skip its append and lose it. That needs a walk through the later commits. Iceberg's property would not fence a woken driver either. |
| Refuse the statement in its first run. | Chosen for all other appends, `MERGE` and `UPDATE`. The user learns of it while writing the job, and not in a retry. |

## What a later check found

| fault under an id | fix |
| --- | --- |
| An overwrite that Spark, Delta or Iceberg commits, and that reads its own table, applied its change again in a retry. | It is refused, and so is a `DELETE` with a subquery on its table. A checkpoint or an RDD counts as such a read, unless its rows were the driver's or the target is empty. |
| An append that differed only in its format, or in options such as CSV's separator, was skipped. | They are part of the identity. In the shape, they would let a retry with a corrected option add the rows again. |
| An append with two columns of one name committed files that Spark's own command refuses to write. | `SparkWrite` checks the names. |
| Two overwrites of a folder by its own checkpointed rows, `a + 1` and `a * 2`, gave 4, and 10 after a retry: the second had removed the id of the first. | The second fails, as it does after an append. The application remembers this, since a stored id does not show its run. |
| An overwrite of a folder by its own rows, `a + 3`, gave `a + 6` in a retry if an append or a partition overwrite had followed it. A result was reused only if the folder had exactly its files. | The retry fails. Skipping it would be wrong if the retry has itself changed the folder, by an earlier statement that runs again. |

The write inside a `saveAsTable` is never refused, since the old table is gone by then. Since Spark 4.1, the command itself is refused before the drop.

## Limits

An overwrite that Spark or a table format commits runs again in a retry, and so does one on an object store. It still applies its change twice if the program has collected the table's rows itself,
or before Spark 4.1 if a `saveAsTable` of files reads them through a checkpoint.
When it runs again, it also removes what later statements of the first run wrote to its partitions. Those then fail with `AMBIGUOUS_RERUN`, and the rows are missing until they are written again.
A later overwrite of the folder removes the id with the rows, even under the same id if another application runs it.
