# An aggregate of one field of a packed struct made an invalid plan

**Found by** `SqlFuzzTest` with the seed 91091024.

**How it showed.** Under `spark.sql.planChangeValidation`, the query failed with "Multiple attributes have the same expression ID". Without that setting, the three queries of the test gave the right rows.

**Cause.** Eager aggregation turns a packed result into a union of its flat rows and its products. Both branches had the table's column ids, and Spark narrowed the struct in only one.

**Fix.** The flat rows' columns get new ids.

**Test.** `AggregateBeforeJoinTest.aFieldOfAPackedStructIsAggregated`. That class now has Spark validate all its plans. The fuzzer's seed passes too.

**Cost.** None.
