# After a rename, a snapshot's partition gave another partition's rows

**Found by** an independent test of table formats.

**How it showed.** `day` was renamed to `load_day`, and `event_day` to `day`. A join of `t@SNAPSHOT/day=mon` then committed the wrong rows, and `verify` approved. After only the first rename, both exited with 4.

**Cause.** The name came from the pinned schema. Iceberg binds a filter on the current snapshot to the current schema, and one on any other to that snapshot's.

**Fix.** `TablePartition` knows which schema its names are from. It translates them through field ids, both for the scan and for the path in a snapshot's summary.

**Test.** Two cases of `IcebergInputTest`.

**Cost.** None.
