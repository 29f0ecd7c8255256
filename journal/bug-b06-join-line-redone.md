# B6: a second run redid a join line, and skipped the statements after it

**How it showed.** A line with `--overwrite` was followed by an append to its result. A second run replaced the result and skipped the append. A line that replaced its own Iceberg input was applied twice.

**Cause.** Only statements were in the checkpoint. A join line counted as done only if its output held exactly the result of its inputs as they were now.

**Fix.** Every line has a `LineRecord`, and one that is done opens no table. A line that replaces its own input needs a checkpoint. It records the snapshot that it read just before its commit, and if the table has another one
in the second run and the line is not marked as done, it fails with `COMMIT_UNKNOWN`. A line that was edited or added fails if it must come before one that is done.

The command `join` has no checkpoint, and was applied twice too when it was repeated, as exit code 5 advises. It now fails with `AMBIGUOUS_RERUN` if the table holds what the same command made of it with the same other input.
To apply it once more, name the snapshot. A batch that is submitted again also keeps what each line may replace.

**Test.** `SecondRunTest.skipsAJoinLineWhoseResultALaterLineHasChanged`, `OwnInputTest` and `DroppedBatchTest.replacesNothingThatAnotherWriterCommittedBeforeItWasSubmittedAgain`.

**Cost.** With a checkpoint, a join line that is done is skipped even if its inputs have changed, and its summary has no row count. A checkpoint of 0.2 cannot be resumed.

**Found by** the review of 0.2.0.
