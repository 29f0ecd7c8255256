# The offered `replace` lost rows of an append that read its own folder

**Found by** an independent test of clients and connectors.

**How it showed.** A stream that appended only missing rows was restarted with `replace`, and the rows that had arrived were gone.

**Cause.** Its query had left those rows out because they were there.

**Fix.** `replace` is neither offered nor chosen for a statement that scans its folder.

**Test.** `InterruptedAppendTest.aRunThatHasReadTheArrivedRowsDoesNotReplaceThem`.

**Cost.** None.
