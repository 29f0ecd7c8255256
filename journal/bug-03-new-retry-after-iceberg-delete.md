# The retry of `join --out-table` ignored delete files, and refilled an emptied table

**Found by** a reading of [the fix of C12](bug-03-c12-iceberg-applied-twice.md).

**How it showed.** After a delete by value, the retry reported all its rows as committed. After a delete of all rows, it wrote them again.

**Cause.** It compared only the names of data files. And it guessed that an empty target had been emptied by the retried program itself.

**Fix.** A retry succeeds only if each of its files is there without a delete file. Otherwise it fails with `AMBIGUOUS_RERUN`. A snapshot does not say which run deleted the rows, so the guess is gone.

**Test.** Two cases of the batch package's `OwnInputTest`.

**Cost.** The retry of a program that deletes a partition and then fills it needs a new run id. `--overwrite` does both in one step.
