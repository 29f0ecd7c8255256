# Of several small loads into a new folder, all but one failed

**Found by** an independent test of clients. Stock Spark and 0.3 pass it.

**How it showed.** Three threads each overwrote their own dynamic partition of a missing folder. Two failed with `OUTPUT_EXISTS`.

**Cause.** Each planned to create the folder by one rename. evenjoin's writer starts over if it loses, but Spark's writer under our commit does not.

**Fix.** Such an overwrite or append now has the [commit of a first load](bug-03-d07-append-creates-its-folder-in-steps.md), which goes on inside the winner's folder. That commit no longer depends on a run id.

**Test.** `CommittedInsertTest.aLoadGoesOnInAFolderThatAnotherHasCreatedMeanwhile`, which failed without the fix.

**Cost.** The plan calls such a write not atomic, although it is if it comes first.
