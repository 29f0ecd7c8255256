# T7: `--overwrite` deleted files that an Iceberg input had imported

**How it showed.** `join iceberg:db.clicks ... --out clicks --overwrite` succeeded, and the input table lost the files that it had imported from
`clicks`.

**Cause.** For a table, only its own folder was compared with the output.

**Fix.** An overwrite also compares the snapshot's data files and delete files, and the metadata folder, and is refused if it would reach one.

**Test.** `PinnedTableTest.noOverwriteReachesFilesThatAnInputTableHasImported`, with both of our readers.

**Cost.** One resolved path for each file, as for a plain input.

**Found by** the review of 0.2.0.
