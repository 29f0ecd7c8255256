# What users assume of Spark's joins

Spark's golden files and TPC-DS all passed. To look beyond them, the same statements ran in one PySpark session with the
operator forced on and off: 31 types as keys, groups and payloads; 131 odd queries under five sets of settings; 64 ways
to write; 50 reads under four of Spark's readers; packed results; and about 400 random reports.

No join gave a wrong row. What broke were things that no document of Spark's promises, and that people rely on.

| what | what happened | now |
| --- | --- | --- |
| `read(p).join(x).write.mode("overwrite").parquet(p)` | `p` was deleted, and the job failed | the join runs first |
| `randomSplit` over a join, on three executors | 489 of 18,809 rows were in both halves | the join stays Spark's |
| `GROUP BY session_window(...)` | 124 sessions, where there are 48 | not rewritten |
| `format("evenjoin")` after an append | half of the rows, silently | refused |
| a cancelled query | its tasks held their cores for 97 s more | they end within a chunk's rows |
| Parquet encryption by Hadoop's settings | found by reading: our writer ignores them | Spark's writer |

## Overwriting one's own input

Spark empties the folder before the write's last stage. Adaptive execution has shuffled a join's sides by then, so this
works by luck. Our operator asks Spark for no shuffle, so it sat in that last stage and found nothing to read.

1. **Leave such joins to Spark** (1eface1): mark the tables whose files lie in the output. It passed its test. Then the
   folder was reached through a subquery, a cached table, a cached join, an RDD, a link and a V2 scan, and all six lost
   their data. No list of the ways to read a file is ever complete, and the join lost our operator too.
2. **Run the join before the deletion** (`JoinFirstExec`). It needs to know nothing of files, since Spark keeps the RDD
   that an operator has made. All 22 variants give Spark's result.

## Left as it is

- `randomSplit` could have kept our operator if partitions did not depend on placement. But that dependence is what lets
  a hot side stay where it is.
- `LIMIT 5` over a giant key with a general condition takes Spark under a second, and us over 25, since the tiles are
  rehearsed before the first row. [Spark SQL](../docs/spark.md) says so.
- Of several appends that race to create a folder, all but one fail with `OUTPUT_EXISTS`, and add nothing.
