# O3: a lease took another process for its holder

**Found by** an independent test of the operator's tools.

**How it showed.** A batch was killed in a container, and run again in a new one. It had the same process id, took its own dead run for alive, and failed after 75 s.

**Cause.** A lease on HDFS named its holder by machine and process id. Linux uses both an id and a namespace's number again.

**Fix.** The name now has the process's start time too, and a process that has ended but is not yet reaped has no name. The fields' order has changed, so that 0.3 and 0.4 take each other's leases for those of another machine.
Each then relies on HDFS, which lets a lease expire after a minute.

**Test.** `HdfsCommitTest.aLeaseExpiresAlthoughAnotherProcessHasItsHoldersId`.
