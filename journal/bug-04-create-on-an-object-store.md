# On an object store, two writes created one folder, and a part passed for a result

**Found by** an independent test of the connectors.

**How it showed.** Two writes in the default mode both succeeded, with 20,000 rows for 10,000. After a kill, the mode `ignore` succeeded with 1,392 rows.

**Cause.** Such a write looked at its folder once, when it was planned, and then committed as an append.

**Fix.** It writes its record, gives way to any other record, and fails if it finds another job's files. A folder that holds only unfinished jobs' files counts as missing, so the rerun replaces them as that of an append does.

**Test.** `ObjectStoreRaceTest.twoWritesThatCreateOneFolderOrShareARunIdNeverBothAddTheirRows`, which also covers two drivers under one run id, and `ObjectStoreWriteTest.theModeIgnoreDoesNotTakeAPartForTheResult`.

**Cost.** A few more listings for a write that creates its folder.
