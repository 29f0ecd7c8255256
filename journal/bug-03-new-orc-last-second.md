# An ORC time in the last second before 1970 comes back a second late

**Found by** an independent test of the input formats.

**How it showed.** 23:59:59.5 on the last day of 1969 was read as 00:00:00.5.

**Cause.** Java's writer cuts the seconds toward zero, and stores the fraction without a sign.

**Fix.** None is possible. Two files that differ only in those two times are the same, byte for byte, if they also have an earlier and a later time. Refusing both would refuse sound data in the first second of 1970.

**Test.** `OrcFilesTest.javasWriterStoresTheSecondsAround1970Alike` shows that.

**Cost.** None.
