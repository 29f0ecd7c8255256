# D6, C6, K3 and K13: before Spark 4.1, `saveAsTable` dropped the old table first

**Found by** independent tests of retries and of the promises. K3 and K13 were known issues.

**How it showed.** On Spark 3.5, a failed query left no table. The retry of a `saveAsTable` undid a later load, or applied its change twice. A query that read the table's folder through `format("evenjoin")` deleted it (the rest of U2).

**Cause.** `DataFrameWriter` itself drops the table, and only then makes a plan. No rule ran before that.

| option | verdict |
| --- | --- |
| Refuse from a listener of `DropTablePreEvent`. | Spark swallows a listener's errors, and the listener cannot see the query. Not built. |
| Let that listener rename the table away, and back after the drop. | Every `saveAsTable` would get a moment without its table. Not built. |
| Replace the catalog behind the shared one. | Hive's code casts it, in any session. Not built. |
| **Stand between one session and the shared catalog, and hold that one drop back.** | Chosen: `DeferredDrop`. It is installed by reflection, and only in a session that overwrites a table by `saveAsTable`. |

**Fix.** An analyzer rule turns the plan that follows into a command like Spark 4.1's, which holds the drop. All rules for 4.1 then apply unchanged, and `DroppedTable`, which switched refusals off after the drop, is gone.
If another extension takes the plan first, the drop happens at once, as that extension expects.

**A wrong belief.** We had thought that all of Spark 4.0 drops in the writer. 4.0.5 drops within its command. So the command holds the drop that was really asked for, or none.

**Test.** `ReplaceTableTest`, `RefusedReplacementTest` and the cases of `saveAsTable` in four other tests now run on every line, with the same assertions. `aQueryThatFailsLeavesTheOldTable` replaces the expected failure of K13.

**Cost.** A listener sees one more statement around each such `saveAsTable`.
