# K47: with the plugin, a short pause failed an ordinary job

**How it showed.** An executor paused for 15 s in the last stage of `reduceByKey(max).repartition(n)`. Spark aborted the job, since it cannot repeat that shuffle once a task of the result has finished. Without the plugin it waits.

**Cause.** After about 7 s of silence, the plugin unregistered the executor's output in every shuffle.

**Fix.** While a running job needs a shuffle that Spark marks as indeterminate, the plugin gives up no output. The executor still gets no tasks.
To spare only that shuffle, every reader would have to be told which shuffles are spared. That was not built.

**What is left.** The plugin's fetches give up after two tries of 30 s, so a pause of a minute can still fail such a job. A shuffle whose difference only Spark's checksums reveal is not marked beforehand, and is not spared. Both follow from the settings and the code, and were not run.

**Cost.** Other jobs of the same application wait as long for a frozen executor's output meanwhile.

**Test.** `FrozenExecutorTest.aJobWhoseShuffleSparkCannotRepeatWaitsForAPausedExecutor`, which failed with Spark's abort without the fix.

**Found by** [the check of large jobs](check-large-jobs.md).
