# W16: a rerun with a run id doubled rows, and a new load with another `now()` added none

**How it showed.** An append with `lit(datetime.now())` in a column was killed halfway and run again. The rerun succeeded, and the rows that had
arrived were there twice. So they were if the run's id came from an input file that had been rewritten, or from a row of an unchanged file that a constant or the clock picks.
The other way round, a load that differed only in `now()` was taken for the rerun for 30 minutes.

**Cause.** Three guesses: that other constants make another statement, that a run which follows soon is a retry, and that a run which repeats no row is a new load.

**Fix.** All are gone. An interrupted run is found by the statement's *shape*, which has no constants. A run of that shape that has any row which the interrupted one
lacks fails with `AMBIGUOUS_RERUN`, and changes nothing. No comparison can do better: the next day's rows joined with the same small table look just like the same rows joined with the next id.

Settling the interrupted run from its record first does not remove the doubt. Finishing it doubles the rows if this run is the rerun. Undoing it loses them if this run is a new load, and
the user may have seen that they had all arrived.

**Test.** `InterruptedAppendTest`: `aRerunThatReadsItsIdFromAFileDoublesNoRow`, `aStatementWithOtherConstantsThatRepeatsRowsAsksWhatToDo`, `aRunThatRecordsAnotherTimeAsksWhatToDo` and
`aLoadOfOtherRowsWithAnotherIdAsksWhatToDo`.

**Cost.** After a driver has died in the middle of an append's commit, the statement's next loads fail too, until somebody reruns the interrupted one or sets `spark.evenjoin.ambiguousRerun`. So does the
rerun of a statement with `now() AS loaded_at`. The records have one more field.

**Found by** the review of 0.2.0.
