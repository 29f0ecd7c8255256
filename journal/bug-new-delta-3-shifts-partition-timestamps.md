# On Spark 3.5, a dynamic overwrite of a Delta partition of timestamps kept the old rows

**Found by** an independent test of the table formats.

**How it showed.** With a session's time zone other than the JVM's, one write by Delta's writer and one by evenjoin's left both sets of rows.

**Cause.** Delta 3.3's writer logs a shifted value, and evenjoin's logs the true one. So they name different partitions.

| option | verdict |
| --- | --- |
| Shift as Delta does, or leave the write to it. | The result would have wrong timestamps. |
| Also remove the partition with the shifted value. | The log does not say in which zones a file was written, so that may be another hour's rows. |
| **Refuse the overwrite if the zones differ and Delta's writer has made a file of the table.** | Chosen. |

**Test.** `DeltaWriteTest.aDynamicOverwriteOfATimestampKeepsNoOldRowsInAnotherZone`.

**Cost.** The refusal comes after the join.

**What is left.** An overwrite by Delta's own writer still shifts its values, and so misses the partition that evenjoin's has written.
