# A check of run ids, resuming, exact sums, lost shuffles and cached footers

These ran through PySpark with the new paths on. [Run ids](run-ids.md) has the four faults that were fixed. All else held.

| what | cases | outcome |
| --- | --- | --- |
| Appends without a join, under an id | A CSV folder, a partitioned table and a bucketed one. The driver was killed between two moves, and two drivers raced. Retries also went through Connect. | Every row was there once. The loser of a race gets `OUTPUT_EXISTS`. |
| Overwrites under an id, after the fix | 52 forms on Delta and Iceberg, from other rows, the table, its cache and its checkpoint. | The 39 that read the table were refused, and the others ran. |
| Resuming under a window | Shuffled, keys first, and streamed with copied chunks forced. The first run was cancelled. Then the interval, zone, filter, input or column names changed. | Only the unchanged query resumed, and all results equalled Spark's. |
| A division by zero in the condition | Five cancelled runs that had recorded work. | Each rerun failed. Streamed joins failed before they recorded anything. |
| Exact sums | Six functions on 800 groups with NaN, infinities, zeros, subnormals, overflow and nulls, in eight plans with spills, windows and no generated code. | All equalled exact fractions. A query with 120 sums, a restarted stream and a killed executor were right too. |
| A stage that Spark gives up | With one attempt allowed, a side with random keys lost shuffle files six times and an executor three times. A streamed upper join lost each twice. | Every row was there once. The random sides started over. |
| Cached footers, on MinIO | An object was replaced by one of the same length and another layout. | The next statement read the new rows. All 16 replacements during a write gave `INPUT_CHANGED`. |

Gluten and Comet were not run.
