# The fault harness: episodes, real disks, and a checker that knows only the docs

**The problem.** The promises are about what clients and readers see while machines fail. Tests written beside the engine
share its authors' blind spots, so this one was written without reading it. [The promises](../docs/promises.md) has the
runs and the bugs; this entry has the choices.

**Record first, judge later.** The player judges nothing. The checker is a pure function of a file of timed events, so faults
that something else injected are just a second file, a planted violation is a three-line test, and old runs can be judged
again. That paid: the checker was tightened five times as the docs grew (waiting for the coordinator, the exit code after
SIGTERM, full disks, the old result under `--overwrite`, a real error message), and two early histories then showed three
violations that it had let pass. A review tightened four more checks. It was never loosened.

**Episodes, not a steady rain of faults.** With random overlapping faults, few jobs meet only a minority, and a failure
has many suspects. An episode starts from a whole cluster, and aims at one job's progress lines. The price is speed: about
90 s for two jobs, so several clusters run side by side. On separate machines, where faults come by the clock, none of 15
hit a commit; on one machine about a quarter of the faulted jobs were struck during or just after theirs, which lasts 0.2 s.

**Power loss on one machine.** SIGKILL keeps the page cache, so it cannot test a forced write. Each node has its own ext4
on a loop device, and the shutdown ioctl stops that without a flush: in a trial a synced file kept its content and an
unsynced one came back empty. The same disk can be filled and wiped. This found the master's unforced state (bug 3). It did
not find the torn checkpoint (bug 9), which took real machines, so it does not replace them.

**Namespaces for everything.** The harness runs in its own network, mount and process namespaces. Clusters can then share
addresses and ports, and an interrupted run leaves no process, mount or rule behind.

**A stock reader.** `cluster get` costs a JVM for each look, and is the product's own word. A plain HDFS client lists the
folder every 20 ms, and DuckDB reads what it listed.

**Wrong guesses.**

- We expected the bugs in the commit, and aimed most there. It had none. They were in timeouts, and in nodes *coming back*:
  four of twelve were found by the wait for a whole cluster, which began as mere housekeeping between episodes, or by its last status.
- A key with few rows and a heavy product was meant to force a second round. The profile always saw it, and no early run
  ever reached `route 2`. The tally of stages struck showed that; two queries now blind the profile.
- "A cut-off driver blocks the cluster" was reported from a log in mid-episode, and was false: the next job took over and
  committed in 55 s.
- `TIDY` read "kept" in the first three runs, before anything looked for files.
- The harness signals twice, to catch a process born in between. That is harmless for SIGKILL and SIGSTOP, but the first
  fix of bug 7 held for one SIGTERM only, and the second one found that out.
- We took the test machine for a steady clock. It stood still three times in the last check, for 40 to 70 s, and the history
  does not record that. It made some timings fail, and by accident tried a fault that the schedule lacks, a pause of every
  machine at once, which found bug 11. That belongs in the deck.
