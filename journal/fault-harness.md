# The fault harness: episodes, real disks, and a checker that knows only the docs

**The problem.** The promises are about what clients and readers see while machines fail. Tests written beside the engine
share its authors' blind spots, so this one was written without reading it. [The promises](../docs/promises.md) has the
last audit and the bugs; this entry has the choices, and the runs before it.

**Record first, judge later.** The player judges nothing. The checker is a pure function of a file of timed events, so faults
that something else injected are just a second file, a planted violation is a three-line test, and old runs can be judged
again. That paid: the checker was tightened five times as the docs grew (waiting for the coordinator, the exit code after
SIGTERM, full disks, the old result under `--overwrite`, a real error message), and two early histories then showed three
violations that it had let pass. A review tightened four more checks. It was also loosened twice: a queued job's two minutes
began at its turn (`4d5ac74`), and any job's stored rows could stand for its rows (`eff38fc`). `7344aa4` undid both.

**A second reading of the checker** held each check against its promise, and found five too weak. A listing of half the files passed if
they could not be fetched. A raw HDFS error passed for "too few machines", and a failure needed no JSON. A worker could be listed twice,
which halves its load. Staging files under ten minutes old were ignored, so `TIDY` could not fail in a short run. The check of the list
of workers found bug 14 in a history that had passed, and then bug 18. One exemption is new: `batch` and Spark SQL print no stages or
counts, so the checks that need those skip them. Two limits are stricter than promised: those jobs are timed against plain joins, and a
worker that paused with all the others counts as up.

**New faults found more than new kinds of job.** Refusals, batches, tables and Spark SQL passed their first runs. A hung disk, added as
soon as the docs promised it, failed its first (bug 13): not in the job that it struck, but in the one behind. A slow worker is stopped and
continued ten times a second, which needs no control group. Spark SQL gets its settings from the command line's own log, so the harness
has no copy of them to go stale.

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

**Racing overwrites.** Jobs on the workers take turns, so the racers run embedded, over the cluster's HDFS. Left alone they would still reach their
commits seconds apart. They talk to the name node through a relay, which knows only the word `rename`. The checker orders them by their progress
lines. We judged the scenario against builds with the commit's fixes taken out:

| the relay | taken out | races | the loser moved the winner's result | the checker saw it | two winners |
| --- | --- | --- | --- | --- | --- |
| gathers the first renames, delays every other one | `7e137bb` | 10 | 3 | 1 | 0 |
| **gathers the second ones too, and delays each by 0.1 s or more** | `7e137bb`, `f32dab4` | 20 | at least 12 | a reader found nothing in 12 | 3, all named |

Two runs between those found nothing, because they tested the sound commit: we had replaced the storage jar, and the Spark jar holds a copy of it.
The case that only `f32dab4` fixes needs a job that begins after the winner's commit, which this scenario has not.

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
  machine at once, which found bug 11. That is now in the deck.
- We took a race for a new folder to stand for all races. The two that lost a result needed several overwriting jobs, and were found by
  the commit's own tests.

**The runs before the audit.** Most shared an overloaded machine. A seed belongs to the harness of its time: those below 400 to `7afae80` or
earlier, and 301 to 303 and 109 were replayed with that one.

| commit | seed | workers + coordinators | faulted jobs | violations |
| --- | --- | --- | --- | --- |
| `385ddca` | 101, 102, 103 | 5 + 1 | 32 | bugs 1 to 6 |
| `bc0d9ef` | 104 | 5 + 3 | 6 | bug 8 |
| `bc0d9ef` | 105 | 5 + 1 | 9 | bug 7 |
| `19d4a0e` | 106 | 5 + 1 | 24 | none |
| `0390d19` | 107 | 5 + 1 | 22 | none |
| `eff38fc` | 108 | 5 + 1 | 33 | none |
| `eff38fc` | 204 | **16 + 1 separate one-core machines** | 17 | none |
| `eff38fc` | 205 | **16 + 3 separate one-core machines** | 20 | bug 9 |
| `945b663` | 109 | 5 + 3 | 25 | bug 10 |
| `945b663` | 110 | 5 + 1 | 28 | none |
| `182caa2` | 104, replayed | 5 + 3 | 12 | none |
| `42aef16` | 109, replayed | 5 + 3 | 25 | bug 10; a job behind a cut-off driver took 95 s against 94 s, the machine's first pause included |
| `42aef16` | 111 | 5 + 1 | 18 | none |
| not recorded | 1 (`.ci/faults`) | 3 + 1 | 5 | bug 7 |
| `23c0112` (later) | 1 (`.ci/faults`) | 3 + 1 | 5 | none |
| `daf3b2c` | 301 | 5 + 1 | 26 | bug 11; two jobs late, 106 s and 112 s against 80 s and 92 s, each across a pause of the machine |
| `daf3b2c` | 302, 303 | 5 + 3, 5 + 1 | 53 | bug 12 twice; an error after 149 s, across a pause |
| before `83cc573` | 1201, by the engine's authors | 5 + 1 | not recorded | bug 15 |
| `7afae80` | 408 | 3 + 3 | 16 | none |
| `34735c0` | 411 | 5 + 3 | 44 | none |
| `34735c0` | 109, replayed | 5 + 3 | 24 | bug 14, by the stricter checker |
| `7e0d4d1` | 461 | 3 + 1 | 6 | none |
| `e9c7936` | 412 | 5 + 1 | 18 | bug 13 |
| `6d94578` | 1 (`.ci/faults`) | 3 + 1 | 4 | none |
| `6d94578` | 303, replayed | 5 + 1 | 35 | none |
| `6d94578` | 1202, by the engine's authors | 5 + 1 | not recorded | bugs 16 and 17; none when replayed at `5a6203b` |

## The last audit

**The usual deck hardly reaches backups or relays.** On five workers any cut-off one has the whole stage placed anew, and its slow workers are a
majority. In seeds 1301 and 1302, backups ended a stage in 2 of 118 applications, and a relay served in 1. With four new scenarios on 9 to 12 workers
it was 108 and 38 of 193. The product logs neither, so its copy had more of Spark's logging: the scheduler's on the driver, and on executors the
replies of the relay's server.

**A reading of the race's checks** found one looser than before. An overwrite that exited with "already there" was excused by any rival that *may* have
committed, such as a killed one. Now the rival must have committed, or a reader must have seen its rows. A race counts only if the loser began 2 s before
the winner's commit; in seed 1303 all 24 losers did.

| seed | options |
| --- | --- |
| 1301, 1302 | none; `--coordinators 3` |
| 1303, 1309 | `--workers 3 --clients 3 --scenarios OVERWRITE_RACE` |
| 1304 | `--workers 10 --scenarios B,B,B,S,S,S,R,R,H` |
| 1305 | `--workers 12 --scenarios B,B,B,S,S,S,R,H,H` |
| 1306 | `--workers 9 --coordinators 3 --scenarios B,B,S,S,R,H` |
| 1307 | `--workers 9 --scale 8 --scenarios B,B,B,S,S,R,H` |
| 1308 | `--workers 9 --scenarios MINORITY,STAGGERED` |
| 15976 | `--workers 3 --scenarios DRIVER --episodes 5`; picked beforehand, for a schedule that cuts three batches off |

B is `BROKEN_LINKS`, S `STRAGGLER`, R `SECOND_ROUND` and H `HIDDEN_INPUT`.
