# B3: an overwrite that started over replaced the winner's result

**How it showed.** A paused `join --overwrite` woke after another job had committed, started over, and replaced that result. Both exited with 0. A
start over after a touched input, and a second Spark application, did the same.

**Cause.** Each attempt noted anew what it would replace.

**Fix.** A command takes a `Baseline` of its output once: `join` and a batch's line when they are prepared, a statement when it is first planned. Each
attempt begins its commit and then compares. If the output has changed, the job ends with `OUTPUT_EXISTS`, or with the winner's result if that is the
same job. This covers folders, the command line's object stores, and Iceberg tables and partitions. An SQL overwrite of partitions, or on an object
store, [has a baseline of another kind](bug-new-overwrite-of-partitions-deletes-later-rows.md).

**Test.** `BaselineTest`, `CommittedJoinTest.anOverwriteThatStartsOverLeavesTheResultOfAJobThatHasWon`,
`ChangedInputWriteTest.aWriteThatStartsOverDoesNotReplaceWhatCameMeanwhile`.

**Cost.** A few more listings of the output. An overwrite that waits for its turn on a cluster now loses to one that commits meanwhile.

**Found by** the review of 0.2.0.
