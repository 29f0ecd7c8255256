# An independent check of run ids

Real drivers were stopped at each change of a write's folders and record, killed by SIGKILL, and retried in a new process. The rows were compared with DuckDB as multisets. The tables had a few hundred rows.

| what | writes | stopped before their end | outcome |
| --- | --- | --- | --- |
| PySpark on a local disk, one or two kills | 164 | 126 | exact, with no question |
| the same, two live drivers with one id | 56 | 45 | exact; both succeeded |
| killed on 0.4.0, and retried on this version | 85 | 55 | exact, with no question |
| another append before the retry | 56 | 45 | 3 half-moved dynamic overwrites asked; the rest were exact |
| an overwrite of the whole folder before the retry | 70 | 51 | 50 asked and changed nothing; the rest were exact |
| PySpark on HDFS, killed or with two live drivers | 172 | 99 | exact, with no question |
| `join` to a folder or to Iceberg, and `batch`, on a local disk | 82 | 59 | exact, with no question |

`harness/run faults sql --scenarios KILLED_DRIVER` kept all 17 promises in 4 episodes with `--computed` (seed 8121) and 5 without (seed 8122), on two workers and without the control.
Not tried: the command line or Iceberg on HDFS, Spark Connect, and large tables. `evenjoin sql` writes nothing.

## Found

- `RunIdStrategy` ran every command that it did not list. Of about 40 that were tried, Delta's `DROP COLUMN` erased values under an id. Another table format's own commands would have passed too. It now lists what is allowed. From reading, a `CALL` on Spark 4 runs during analysis, and a stream's sink is no command, so neither is seen.
- A dynamic overwrite of other days under a used id is skipped with a warning, as documented. So is a load from another JDBC table or checkpoint, where the manual promised an error. Only the manual was changed: such a source has no name that is sure to be the same in a retry.
- The manual said that an interrupted commit is always completed, and that a try which changed nothing is always written. Each can ask after another write.
- `KilledRuns` had lost three checks of `RandomRuns`: that a new folder appears in one step, a load into the partition that a write names, and partition writes to a missing folder. They are back. The second shows that an overwrite without rows asks if its partition was loaded after it had emptied it, which `RandomRuns` allowed too.
- The deleted cases of `RunIdTest` compared plans. Those of `RetriedJobTest` and `InterruptedAppendTest` were judged by their names, and ten were read. The known issue about an empty overwrite after a restore has no test any more.
