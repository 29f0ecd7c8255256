# W1: a misspelt `partitionOverwriteMode` deleted all other partitions

**How it showed.** An overwrite with the option `dynamc` replaced the whole folder. Spark throws.

**Cause.** We read the option ourselves, and took anything but `dynamic` for `static`.

**Fix.** Spark's own `dynamicPartitionOverwrite` decides. If it throws, the write is Spark's, and so is the error. Options that begin with `__` were all let through; now only `__partition_columns` is.

**Test.** `AsInSparkWriteTest.theOverwriteModeIsReadAsSparkReadsIt`.

**Cost.** None.

**Found by** the review of 0.2.0.
