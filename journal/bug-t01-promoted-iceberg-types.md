# T1: a filter dropped the older files of a widened Iceberg column

**How it showed.** After `decimal(9, 2)` was widened to `decimal(12, 2)`, a join under `amount < 25000000` committed 1 row for 1,500,001. On Spark
3.5, a promoted float, decimal or nested int failed the join.

**Cause.** Our plain scan replaced Iceberg's if the files had the columns' names and ids. Nothing compared their types. Spark's translation of a
filter then cut the constant to the 32 bits of the older files, and Spark 3.5's reader cannot widen.

**Fix.** `IcebergInputs` also requires each file's type, at every depth, to be the table's. Besides, `RowGroupFilter` no longer judges a decimal by
the statistics of another type, which a plain folder or a Delta table that is read with a wider type met too.

**Test.** `IcebergWriteSuite.aPromotedColumnKeepsIcebergsReader` tries each promotion with a filter, against Iceberg's own reader, and
`everyTypeThatWasNotPromotedIsReadAsPlainParquet` guards the ordinary case. `FilteredSideTest.skipsNothingByTheStatisticsOfANarrowerDecimal` has the
plain folder. `anEvolvedTableIsWrittenAndReadByIds` expected our scan for a promoted int, and now expects Iceberg's.

**Cost.** A query that reads a promoted column uses Iceberg's reader until the older files are rewritten.

**Found by** the review of 0.2.0.
