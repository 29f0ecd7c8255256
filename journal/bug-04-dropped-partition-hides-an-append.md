# A dead overwrite hid a later append from the catalog

**Found by** a check of clients' records against the promises.

**How it showed.** The overwrite dropped a partition that an append had just filled, and died before it added it again.

**Cause.** Recovery added only the partitions of the overwrite.

**Fix.** It adds every partition that has files in the replaced folders.

**Test.** `InterruptedOverwriteTest.recoveryListsAPartitionThatWasFilledSince`.

**Cost.** Recovery lists those folders.
