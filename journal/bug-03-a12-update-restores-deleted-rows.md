# A12: a copy-on-write statement brought back a deleted row

**How it showed.** An `UPDATE`, `DELETE` or `MERGE` of one row of an Iceberg table wrote back another, which an equality delete of a UUID had removed.

**Cause.** Iceberg rules such deletes out by false bounds. `RestoreDeletes` gave them back only to the scans of queries.

**Fix.** It takes copy-on-write scans too.

**Test.** The end of `IcebergWriteSuite.aFilterAndADeleteFindAUuidWhateverItsFirstBit`.

**Cost.** Such a statement reads the table's manifests of deletes once more.

**Found by** an independent test of table formats.
