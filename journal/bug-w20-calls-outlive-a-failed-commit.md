# W20: a failed commit returned while its deletes still ran

**How it showed.** On a busy machine `ObjectStoreOutputTest.successMarksAWholeResultAndTheSameJobMendsAnyOther` saw a file
vanish after the failed commit had returned.

**Cause.** `Concurrently.map` threw at the first failure, and only interrupted its other calls. A request that has been sent
takes no notice of that.

**Fix.** After a failure `map` starts on no later file, and waits for the calls in progress. That also covers the callers that write
(`SlicedWorkload`, `DuckDbScan`, the commits of a batch). An interrupt still ends its wait, because the readers of footers and
`SpilledFiles` use it to get away from a data node that hangs; what they leave is never visible. The deletes and task commits
on an object store use `Concurrently.change`, which waits after an interrupt too.

**Test.** `ConcurrentlyTest`.

**Cost.** An error is reported once the slowest call in progress has ended.

**Found by** the review of 0.2.0.
