# The check of the last changes of 0.3

A model that had written none of these changes read them, and then ran them through a stock PySpark 4.3, with new seeds. The runs used several builds, from `aa8b4486` to `f5f76c9d`.

## What it found

| fault | outcome |
| --- | --- |
| Under a run id, a retry applied an overwrite of a folder by its own rows twice, if any other write to that folder had followed it. | [Fixed](../run-ids.md#what-a-later-check-found). The retry fails. |
| Spark's vectorized reader failed on a result's list whose first value came late. | [Fixed](../bug-new-spark-cannot-read-a-late-list.md). |
| `evenWaves` changed seeded samples and generated ids. | [Fixed](../even-waves.md#a-wrong-guess) before it was turned on. |
| In a retry, a partition overwrite that Spark commits runs again, and removes what later statements of the first run wrote there. Those then fail, but one of their errors said that the rows were there. | [Open](../run-ids.md#limits). |

## What was tried

| what | cases | outcome |
| --- | --- | --- |
| Joins of random files | 1,083 joins of flat and nested columns from pyarrow, Polars, DuckDB and Spark, with both page versions and every codec but Brotli and LZO. Keys first, streaming, copied chunks, sparse reads and the smallest encodings were forced. 70 read from S3Proxy. | The rows equalled those of Spark's own join and writer, as pyarrow, DuckDB and Polars read them. Each chunk's bounds and null count were right. |
| One flipped bit in a page | 478 with checksums, and 152 in files of any writer | With checksums, the job failed or its rows were right. Among the others, 26 changed the result, and pyarrow accepted each of those inputs too. |
| Four executors with the jar from `spark.jars` | 56 statements, with Java's serialiser or Kryo. In 50, one or two executors were killed, paused, frozen or run at a tenth of their speed. | All equalled DuckDB's. |
| Products before buckets | 20 of those, with hot keys and `resume=always` | By the report's counts, the worst load ratio was 1.67. |
| Up to three writes under a run id, stopped and retried in a new application | 570 random programs, after the first fix | Three showed the last fault above. All others were right, or failed at a state that the program passes through. |
| One pass of demands | 1,168 random plans with limits, samples, splits, ids and subqueries | Each was the same before and after. |
| Chains of broadcast joins | 40 | All equalled DuckDB's, and had evenjoin's commit. |
| Larger scan tasks | Three joins of 8 GB of decoded rows on one core, with a burst of a hot key | All equalled DuckDB's. |

A written `ORDER BY` took 143 s beside a frozen executor, and 48 s in a cold run without faults. Only the join's own stages pass over a silent executor.

## What was not tried

Older versions of Spark, HDFS, Iceberg and Delta, an object that is replaced or a connection that is cut during a scan, and the load of a lazy join that skips its dry runs.
