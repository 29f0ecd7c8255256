# Q20: a Python UDF of a partition column failed the write

**How it showed.** A side with the filter `is_workday(day)` failed with `INTERNAL_ERROR`. For a table of the catalog it did so even if the join stayed
Spark's.

**Cause.** `ScannedFiles` lists a side's partitions before Spark has taken Python UDFs out of the filter, and so evaluated one on the driver.

**Fix.** Only conjuncts that the driver can evaluate select partitions. Spark reads all partitions for the others too.

**Test.** `.ci/pyspark-udfs.py`, since only PySpark can make such a function.

**Cost.** None.

**Found by** the review of 0.2.0.
