# One commit for every write of a join

The same statement was atomic on a large day and deleted its old result first on a small one. `saveAsTable` had a protocol of its own, which lacked the baseline, the run id and the catalog's record. Independent tests showed six bugs from these two facts.

## Spark's writer under the commit

| option | why not, or why |
| --- | --- |
| Give every join evenjoin's writer. | It writes only Parquet, with few options. |
| Run the query as a nested execution, as appends under a run id did. | The statement's plan then has neither the query nor the write's metrics. |
| Keep Spark's operator, and replace its command. | Adaptive execution would run all shuffles before a retry learns that it has nothing to do. Not built. |
| **An operator with the query as its child.** | Chosen. The decision comes first, and `observe` and the metrics stay in the statement's plan. |

The comparison with Spark's own files, and the existing tests, found these differences:

- The first version kept `_manifest.json`. A glob such as `out/*.json` would read it as rows, and several tests take it as the sign of evenjoin's writer, as users may. It is now deleted after the commit.
  A crash in between leaves it. Leaving it out of the commit needs another sign of a newer result in `JobFolder`, and another list of files for `PendingCatalog`.
- Kryo with required registration refused the tasks' messages. They are now strings.
- With adaptive execution under the operator, a shuffle that showed skew could no longer hand the write to evenjoin's writer. `LostExecutorsTest` noticed. A Parquet write without a run id now has adaptive execution around it.
- Names were not padded, so `part-10` sorted before `part-2`.

A query with `observe`, `map` or the like is not started over, since it may have effects besides its rows.
Writes keep Spark's commit where ours would change their meaning: see [the list](../docs/writes.md#writes-that-stay-with-spark).

## Replacing a table

An unchanged definition is an `INSERT OVERWRITE`. An independent test showed that a dynamic one must also list the partitions that were written by path, as Spark's new table does. For a changed one, no catalog swaps a definition together with a folder.

- *Store the new definition in the result, and let readers finish the step.* Not built. Readers without the jar would get new rows under old columns, options may hold secrets, and two finishers could drop each other's managed table.
- *Rename the old table just before the swap, and create the new one after it.* Chosen. Every reader gets the old table, the new one or an error. After a crash the table is missing until the rerun (K26).
  A metastore has no fence, so a driver that is paused at one of these calls can still alter a later run's table.

## What was not built

- **K13 and K3** were [fixed later](bug-03-d06-save-as-table-before-spark-41.md).
- **K25.** Listing new partitions before the swap would mend it, but would wake schedulers that wait for a partition before its rows exist.
  Switching the catalog's list off around the swap would make Spark list the folder. But Hive's readers ignore that switch, and other jobs' `ADD PARTITION` fails while it is off. The folder and the catalog change in two steps in any order, so a crash between them shows in one of the two.
- **K26.** Altering the old table in place would keep it there, but a crash before or after the swap would then leave rows under the wrong columns, which is D4. A missing table at least gives an error.
- **K24.** [The exchange of folders](bug-w15-between-two-renames.md) was not tried again.
