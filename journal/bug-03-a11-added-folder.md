# A folder that had been added to an Iceberg table was read with its deleted rows

**Found by** an independent test of table formats.

**How it showed.** After `add_files` and a delete, `join clicks/day=mon` committed 10 rows for 6.

**Cause.** `TableLogs` looked for Iceberg's metadata only beside a folder named `data`. A reading also showed that it asked Hadoop, which reports any failure of a local disk as a missing file.

**Fix.** It looks in every folder above a file, for a name that Iceberg gives its metadata. On a local disk it asks Java, and an error fails the job.
Files outside the table's folder, as under `write.data.path`, have no fix: nothing there names the table, and the job may not know its catalog.

**Test.** Three cases of `IcebergInputTest`.

**Cost.** One more request for each folder above an input. A plain folder inside an Iceberg table's is refused too.
