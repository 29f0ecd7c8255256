# Delta's CREATE TABLE AS counted as a fallback

Under `spark.evenjoin.onWriteFallback=fail`, a `CREATE TABLE ... USING delta AS` over a join failed with `UNSUPPORTED_WRITE`, though our writer would have made its files.

Spark plans an inner write to Delta's staged table. That write only hands the query to Delta, but `DeltaStrategy` did not know it, so the general strategy took it for a foreign writer.
`DeltaStrategy` now gives it Spark's own plan. A real fallback is still reported by `JoinTransaction`, when Delta asks for the files. No other option was tried.

`DeltaWriteTest.createsATableThoughNoWriteMayFallBack` fails without this.
