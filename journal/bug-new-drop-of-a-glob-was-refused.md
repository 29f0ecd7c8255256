# A batch refused to drop a table over a glob

**How it showed.** A table had `LOCATION '/data/clicks_*'`, and the checkpoint was `/data/checkpoint`. Its `DROP TABLE` was refused: "The checkpoint lies in the folder that this line changes".

**Cause.** A regression of [the fix that guards the checkpoint](bug-new-second-runs-that-were-misled.md). To keep the lines in order, a drop counts as a write of the folder that holds all matches, here `/data`. The guard took that for a deletion.

**Fix.** For `DROP TABLE` and `MSCK REPAIR TABLE`, which expand no pattern, the guard looks at the location as it is spelt. The order of the lines is as before.

**Test.** `SecondRunTest.dropsATableOverAGlobBesideTheCheckpoint`. `refusesToDropAManagedTableThatHoldsTheCheckpoint` shows that the guard still holds.

**Cost.** None. The drop of an external table whose own folder holds the checkpoint is still refused, since a metastore may be set to purge it.

**Found by** an independent test of that fix.
