# Spark 4.3 could not read our cluster's HDFS in the documented way

**How it showed.** With the variables of [Other programs](../docs/cluster.md#other-programs), PySpark 4.3 and an embedded `evenjoin` failed at their start with
"Unable to obtain password from user". Spark 3.5 and 4.1 got in.

**Cause.** Spark 4.3 fetches delegation tokens on one machine too. If `KRB5PRINCIPAL` is set and it has no keytab of its own, it looks for that name in a ticket cache.
The instructions of S2's fix had been tried only with Hadoop's tools.

**Fix.** The instructions now give Spark `--principal` and `--keytab`.

**Test.** `StrangersIT.soDoesASparkOnOneMachine`, which takes those options from the page.

**Cost.** None.

**Found by** a rerun of the cases that had shown the bugs of 0.2.0.
