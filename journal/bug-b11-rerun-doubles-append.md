# B11: a rerun doubled an append to a table that lay elsewhere

**How it showed.** After `CREATE TABLE IF NOT EXISTS` of a table with another location, a driver was killed in Spark's commit. The second run added all rows again.

**Cause.** The checkpoint watched the folder that the text suggested, saw no change, and took the append for not begun. For a table without files, such as one of JDBC, it could never see a change.

**Fix.** No folder is watched any more. The target comes from the analysed statement, whose append is completed by [our commit](bug-b01-batches-delete-staged-files.md). A target without files is refused.

**Test.** `SecondRunTest.completesAnAppendToATableThatLiesElsewhereThanTheLastCreateSays`, `WritesOfSparkTest.refusesATargetWithoutFiles`.

**Cost.** A batch cannot write to JDBC.

**Found by** the review of 0.2.0.
