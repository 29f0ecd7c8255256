# O5: `get` and `put` copied staging folders, and could mix two versions

**How it showed.** `cluster get` failed after 30 s when a job in that folder ended, and otherwise took its half-written files along. When a link was switched during `cluster put`, the copy had files of both versions, with exit code 0.

**Cause.** `AtomicCopy` listed every name once, and took no versions.

**Fix.** It leaves out the folders and leases of jobs and of other copies, after putting back a result that one of them holds. It notes each file's version as it lists it, and compares that before it opens the file and again before it publishes, as a join does.
It keeps the record of a commit that has begun its moves. A first version dropped that too, and an independent test of the fix found that the rerun on a restored copy then doubled an append.
In safe mode it still takes everything, since nothing can be put back there.

**Cost.** Three more calls to the source's file system for each file.

**Tests.** `CopyBesideAJobTest` and `AtomicCopyTest.refusesASourceThatIsReplacedMeanwhile`. Both failed without the fix.

**Found by** two independent tests of the operator's tools.
