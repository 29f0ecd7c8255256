# N1: an Iceberg value was converted by the table's type, though its class came from the file's

**How it showed.** PyIceberg 0.9 stores a UUID as 16 bytes without Parquet's annotation. Iceberg's reader then gives a `byte[]`, on which we called
`toString()`. The keys became `[B@652eeecc`, and a join committed 0 rows for 3.

**The kind.** `StoredFormsTest` has each type in each Parquet form that we could think of, as a column, in a struct, in a list and in a map; and each type
as a default, in Avro, as a partition's value and in an equality delete. It checks the job's rows and the copy that `verify` makes. Before the fix, 21 of
its 32 cases failed:

| the table's type | stored as | before |
| --- | --- | --- |
| uuid | bytes without the annotation | an array's address |
| long | 32 unsigned bits | a wrong value: Iceberg widens it with a sign |
| timestamp | nanoseconds before 1970 | rounded up, though later ones are rounded down |
| string | a partition's value that is not UTF-8 | U+FFFD from the manifest, though the file has the bytes |
| string, int, decimal | a number, a long that is too large, more digits | some value, and no error |
| any | an equality delete by a nested field that the job does not read | **no rows at all** |
| uuid | an equality delete, beside a file with UUIDs on both sides of `8000...` | **the deleted row stayed** |
| timestamp, fixed | a promoted date; bytes annotated as a UUID | a crash |
| timestamp, binary, fixed | INT96, the other kind of zone, fixed bytes, a partition's value | a crash in `verify` |

We expected neither fault of the deletes, and both are Iceberg's. Its filter adds a missing field as a top-level column, which is null in the rows and in
the deletes alike. Its planner leaves out a delete file whose bounds miss the data file's, and compares UUIDs as signed numbers, though the bounds come from
Parquet's footers, in the order of bytes.

**Options.**

- Accept a `byte[]` in `SparkValues`. Equality deletes and the copy take their values before that step, and would have stayed wrong.
- Declare each file's schema anew by the table's types, as `RawText` does for text. That reaches neither Avro, nor defaults, nor partition values.
- Convert once, as the records leave the reader. We chose this. `StoredValues` lists, for each type, the classes that it takes and the values that fit.
  Anything else is `UNREADABLE_COLUMN`, with the file and the column. The reader copied each record already, so there is no further copy. It was not timed.

`LiveRowReader` now reads the whole column around a compared field. `UnboundedDeletes` assigns the deletes by UUIDs and floats by the specification's rule
of sequence numbers and partitions, without bounds. The copy for `verify` holds a UUID as text, as the job does; DuckDB would otherwise cast the other side's text.

**In Spark SQL** our scan takes only files whose types are on a list, and no UUIDs. All others are read by Iceberg's Spark reader. `RestoreDeletes` gives that
reader the omitted deletes, through the private method with which it applies runtime filters.

**What is left.**

- `verify` reads Iceberg through the same conversion as the job, since DuckDB has no Iceberg reader without a download. The test's literal values are the independent check.
- Iceberg 1.12's Java library cannot read the manifest of a PyIceberg table that is partitioned by a `fixed` column. The job fails with Avro's "Malformed data".
- A delete by a nested field that has since been dropped from a struct which the job reads is an error.
