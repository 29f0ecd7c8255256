# Q22: `evenjoin.configure()` dropped the user's packages and extensions

**How it showed.** With `configure`, tasks could not find the classes of `spark.jars.packages`. The jars and extensions of `PYSPARK_SUBMIT_ARGS` were
lost without a word.

**Cause.** Both are resolved when the JVM is launched. PySpark then applies the builder's settings again, and our `spark.jars` and
`spark.sql.extensions` replaced what the launch had found.

**Fix.** The builder's `getOrCreate` launches the JVM first, and merges those two settings with the JVM's. `configure` itself does not launch it,
because a later `.config("spark.driver.memory", ...)` would then be ignored. A builder for Spark Connect is left as it was.

**Test.** `python/tests/check_launch.py`, which `.ci/install` runs.

**Cost.** None.

**Found by** the review of 0.2.0.
