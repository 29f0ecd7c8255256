# B4: a job that replaced its own Iceberg input dropped an append

**How it showed.** An append that was committed after the job had pinned the table, and before it began to write, was gone afterwards.

**Cause.** The job read one snapshot, and guarded its commit from a later one on.

**Fix.** The baseline of [B3](bug-b03-woken-overwrite.md) is taken from the table as the job pinned it, if the output is one of its inputs. That holds
for `--partition` too.

**Test.** `BaselineTest.aJobThatReplacesItsOwnTableKeepsWhatCameAfterItsSnapshot`.

**Cost.** Two more loads of the table's metadata.

**Found by** the review of 0.2.0.
