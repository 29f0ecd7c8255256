# K57: some sound inputs were refused

**Found by** earlier checks of the inputs.

| input | cause | outcome | test |
| --- | --- | --- | --- |
| an Iceberg `time` column | Spark had no such type. | It is Spark's `TIME`, as input and as output. | `StoredFormsTest`, `IcebergInputTest` |
| a delete by a dropped nested field | The struct was read with only its present fields. | The reader appends the dropped ones by their ids. | `StoredFormsTest` |
| Parquet files of microseconds and of nanoseconds | No widening was listed. | The column has nanoseconds. Writing a time after 2262 then fails with an error that names it, under the misleading code `BAD_CONDITION`. | `ExactResultsTest` |
| PyIceberg's `fixed` partition | Iceberg's Java library writes and reads a fixed value with a length before it, which Avro does not specify. PyIceberg 0.12 follows Avro. | Open. Both kinds of manifest declare the same schema, so a reader of our own would have to guess which it has. | `StoredFormsTest` |
| a time before 1900 beside dates, under differing rebase modes | One flag in the footer governs dates and INT64 times. | No fix: a file cannot store both as asked. | `StoredTypesTest` |

**Cost.** None.
