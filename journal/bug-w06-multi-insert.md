# W6: a statement with two inserts doubled rows, and read its own

**How it showed.** In `FROM a JOIN b INSERT ... INSERT ...`, a `chmod` of an input during the second insert gave the first table its rows twice. With
no fault, the second insert read what the first had added.

**Cause.** `StartOver` ran the whole statement again. And our join reads its sides at its turn, while Spark 4 shuffles those of all the inserts first.

**Fix.** `TagMultipleWrites` leaves the joins and writes of such a statement to Spark, and the plan says why. So the rules that assume one write never
take one of several. `StartOver` no longer runs a statement ([T2](bug-t02-iceberg-insert-commits-and-throws.md)). Spark 3.5 runs each insert as a
statement of its own, and those stay ours.

**Test.** `ComputedTwiceTest.aStatementWithSeveralWritesReadsWhatSparksWould`,
`ChangedInputWriteTest.aTouchDuringTheSecondOfTwoInsertsDoesNotRepeatTheFirst`.

**Cost.** On Spark 4 such a statement has Spark's speed and Spark's commit.

**Found by** the review of 0.2.0.
