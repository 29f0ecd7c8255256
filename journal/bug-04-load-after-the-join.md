# K70, K71 and K74: load that no plan can see

**Found by** the review of 0.2; see [R8](bug-r08-lookup-that-fans-out.md) and [R9](bug-r09-one-scan-task-has-most-of-a-side.md). All three stay open. The joins below were planned for eight cores.

**A lookup that multiplies rows, under generated ids (K70).** We deleted the exception, so that the lookup became a join as it does without ids. The largest task then wrote 0.19 of a core's share.
But 401,011 rows, which is nearly all, got other ids in the write than in a query of the same statement. A split or a mapping of ids that uses both would be wrong, so we reverted it.
The query would have to plan the lookup as a join too, but only the broadcast table shows that a key repeats, and a query cannot be planned anew by then.

**A wide column after the join (K74).** Sixteen rows of one key each get a large array, and one task writes them all. No count or sample of keys shows that. We tried dealing the join's rows out evenly before the projection, through the hint `REPARTITION`.

| | as now | dealt out |
| --- | --- | --- |
| the largest task's bytes, over a core's share | 8.0 | 1.0 |
| a product of 16 million rows with a plain computed column | 0.8 and 0.6 s | 12.8 and 10.3 s |

That expands and shuffles every product, and a plan does not show which filter or function needs it. So it is no default, but it is a way around.

**A gzip file (K71).** A gzip stream has no index, and each block may refer to the 32 kB before it. A task can get the last rows only by decompressing all the others, so some worker reads the whole file.
If that is over twice the average, no placement keeps the bound. The same holds for one group of a window.

**Tests.** `UnevenLoadTest` has an expected failure for each.
