# A batch's interrupted append was doubled by a run with another checkpoint or text

**How it showed.** An independent test of the command line killed a batch in the commit of an `INSERT`. The second run had another setting, and was told to use a new checkpoint. That run succeeded, and the rows
that had arrived were there twice. So they were if the line had gained a comment. The same test found that the new jar did not recognise an append that 0.2 had left, if its query had a timestamp and the zone was not UTC.

**Cause.** A line is known by a hash of its checkpoint and its text, and 0.2 hashed plans in another way. A hash that differed was taken as proof of another statement, and the warning went to a log that the command line silences.

**Fix.** Such hashes prove nothing (`RerunPolicy.cannotTellFrom`). If the running append or the interrupted one is a batch's line, or the record is 0.2's, the append fails with `AMBIGUOUS_RERUN` unless it recognises the record.
The batch's other lines are exempt, since each completes its own. The user may choose `replace` or `keep`. `complete` is not offered: the setting holds for all lines, and one that completed another's run would lose its own rows.
An overwrite of partitions that reads its own folder is treated in the same way.

A job that is still moving files is waited for, in case it is dead and its lease has not expired. It is not fenced, since it may be a large load that has nothing to do with this one.

**Test.** `InterruptedLineTest`, `InterruptedAppendTest.aRecordThatDescribesNoPlanMayBeOfAnyAppend`, and `CommitterCommitTest.aLineOfABatchMayRepeatAnyAppend` for object stores.

**Cost.** After an interrupted append that nobody has rerun, the next night's append to that folder fails until somebody decides. A batch's append waits up to 75 s, before its join and after it, for another job that is moving files into the same folder.
An append of a join that would be Spark's own asks too. One without a join is not ours, and passes over every record.
