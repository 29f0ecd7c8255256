# A `saveAsTable` that changes a table's definition

**The problem.** The folder and the catalog change in two steps. We rename the old table before the commit and create the new one after it, so a crash in between leaves the name missing until the statement runs again. No row is lost, and no reader gets a wrong one. The issue is still open, because each way out that we found by reading the code is worse.

| option | why not |
| --- | --- |
| Refuse the statement | Every job or notebook that adds a column would fail with the jar, and succeed without it. |
| Leave it to Spark | Spark drops the table before the query runs. The name is then missing for the whole job, and a failed query loses the old rows. |
| Alter the table in place after the commit | Readers get the new files under the old columns until the second step, and after a crash for good. A renamed column reads as nulls without an error. `alterTableDataSchema` also cannot change the partitions or the format. |
| Fence a late driver | Spark's catalog has no conditional change, so a paused driver's call can always arrive late. |

**A way that could work** is to store the new definition before the commit, and let the next statement that names the table finish the two steps. That needs a rule for names that do not resolve and a lease that outlives the commit, and still helps no reader without the jar.
