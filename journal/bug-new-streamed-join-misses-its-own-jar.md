# A streamed join failed on a cluster that got the jar with `--jars`

**How it showed.** With default settings and no fault, a write of a large table joined with a small one failed with `MISSING_CLASS`. The cluster was a stock Spark with two executors, and the jar came by `spark.jars`.

**Cause.** An executor reads the splits of the small table that it lacks, and for that deserialises their partitions. Each is an object of Spark's, which has one of evenjoin's inside.
Java looks for a class with the loader of the nearest calling class. That was Spark's loader, which does not know an application's jars.
With the jar on the class path, as in the command line and the Java tests, both loaders are the same. A single executor has every split already.

**Fix.** `JavaSerialized` asks the thread's class loader, as Spark's own serialiser does.

**Test.** `JavaSerializedTest`. The [check of the promises](runs/promise-check.md) also ran streamed joins on such a cluster.
`.ci/pyspark-executors.py` writes nine kinds of join on two executors that got the jar with `--jars`, in 44 s on three cores. Without the fix, its first streamed join fails with `MISSING_CLASS`.
It found no other such bug.
