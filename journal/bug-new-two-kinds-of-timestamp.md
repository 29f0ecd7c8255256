# One folder can get two kinds of timestamp

**How it showed.** One statement appended a small day, through Spark's writer, and a large day, through ours. DuckDB in New York's time zone then showed one instant as 22:13:20 on the first day and as 17:13:20 on the second, without an error.
Spark read one value.

**Cause.** Spark's writer stores INT96 by default, and ours microseconds. Each file is right. DuckDB takes INT96 for a time without a zone, and casts all files to the type of the first.

**Still open.** No change of the default was tried, since none mends every folder. INT96 would bring the same mixture into each folder that an earlier release has filled with microseconds. It also has no statistics, and we cannot write it inside a struct.
To follow a folder's files would not stop Spark's writer from adding the other kind afterwards, and to change Spark's default would mix the tables that we never write.

With `spark.sql.parquet.outputTimestampType` set to `INT96` or to `TIMESTAMP_MICROS`, both writers agree, and DuckDB showed one value.

**Test.** `AsInSparkWriteTest.timestampsHaveSparksTypeByDefault` is an expected failure. `timestampsHaveTheTypeThatIsSet` holds the remedy.

**Found by** a tester.
