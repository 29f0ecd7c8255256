# Undocumented Spark behaviour that users rely on

**Decision.** Where users rely on behaviour that Spark does not document, we keep it. The join runs before an overwrite deletes
its own input. Where our operator cannot keep the behaviour, as under `randomSplit`, the join or the write stays Spark's.

## How we looked

Spark's golden files and TPC-DS all passed. To look beyond them, we ran the same statements in one PySpark session with our
operator forced on, and off. They covered 31 types as keys, groups and payloads; 131 odd queries under five sets of settings; 64
ways to write; 50 reads under four of Spark's readers; packed results; and about 400 random aggregates over a join.

No join gave a wrong row. What broke were things that no document of Spark's promises, and that people rely on.

| what | what happened | now |
| --- | --- | --- |
| `read(p).join(x).write.mode("overwrite").parquet(p)` | `p` was deleted, and the job failed | the join runs first |
| `randomSplit` over a join, on three executors | 489 of 18,809 rows were in both halves | the join stays Spark's |
| `GROUP BY session_window(...)` | 124 sessions, where there are 48 | the aggregate is not rewritten |
| `format("evenjoin")` after an append | it read half of the rows, silently | it is refused |
| a cancelled query | its tasks held their cores for 97 s more | they end within a chunk's rows |
| Parquet encryption by Hadoop's settings | our writer ignores them (found by reading the code) | the write stays Spark's |

## Overwriting one's own input

Spark empties the output folder before the write's last stage. Adaptive execution has shuffled a join's sides by then, so in stock
Spark this works by luck. Our operator asks Spark for no shuffle, so all of it ran in that last stage, and found nothing to read.

1. **Leave such joins to Spark** (`1eface1`), by marking the tables whose files lie in the output. That passed its test. But then
   we reached the folder through a subquery, a cached table, a cached join, an RDD, a link and a V2 scan, and all six lost their
   data. No list of the ways to read a file is ever complete. Besides, the join lost our operator.
2. **Run the join before the deletion.** Chosen. A plan node above the write makes the join's RDD first, and Spark keeps the RDD
   that an operator has made. So it needs to know nothing of files. All 22 variants give Spark's result.

## Left as it is

- `randomSplit` could keep our operator, since [a query then repeats its partitions](repeatable-sides.md#a-query-that-is-evaluated-twice).
  After a loss it would put rows in two splits, so it stays Spark's.
- Of several appends that race to create a folder, all but one fail with `OUTPUT_EXISTS`, and add nothing.
