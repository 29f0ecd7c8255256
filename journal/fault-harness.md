# The fault harness: checking the promises from outside while machines fail

**Decision.** A harness that knows only the docs and the command line runs jobs on a real cluster, injects faults, and records all
that clients and readers see. A separate checker then judges that history against each promise, in the manner of Jepsen.

**Since 0.1.** It also runs [SQL statements on a stock Spark](statements-under-faults.md).

## The problem

The promises are about what clients and readers see while machines fail. Tests that are written beside the engine share its
authors' blind spots, so the harness was written without reading the engine. [The promises](../docs/guarantees.md) have the latest
results, and [the audits of 0.1](runs/audits-0.1.md) every run and bug. This entry has the design choices, and the runs that led up to 0.1.

## Design

**Record first, judge later.** The part that runs jobs and faults judges nothing. The checker is a pure function of a file of
timed events. So faults that something else injected are just a second file, a planted violation is a three-line test, and old
runs can be judged again.

**One episode at a time, not random overlapping faults.** With overlapping faults, few jobs meet only a failed minority, and a
failure has many possible causes. An *episode* starts from a healthy cluster, and times its faults by one job's progress lines.
The price is speed: about 90 s for two jobs, so several clusters run side by side. On separate machines, where faults come by the
clock, none of 15 hit a commit. On one machine, about a quarter of the jobs that met a fault were struck during or just after
their commit, which lasts 0.2 s.

**Power loss on one machine.** SIGKILL keeps the page cache, so it cannot test a forced write. Instead, each node has its own ext4
file system on a loop device, which the shutdown ioctl stops without a flush. In a trial, a synced file kept its content and an
unsynced one came back empty. The same disk can be filled and wiped. This found that [Spark's master does not force its
state](cluster-catch-up.md#what-fault-tests-found). It did not find the name node's torn checkpoint, which took real machines, so
it does not replace them.

**Namespaces for everything.** The harness runs in network, mount and process namespaces of its own. Clusters can then share
addresses and ports, and an interrupted run leaves no process, mount or firewall rule behind.

**A stock reader.** Our `cluster get` costs a JVM for each look, and is part of what is being tested. So a plain HDFS client lists
the output folder every 20 ms, and DuckDB reads what it listed.

**Slow workers.** A slow worker is stopped and continued ten times a second, which needs no cgroup.

**Spark SQL** gets its settings from the command line's own log, so the harness has no copy of them that could go stale.

## Reviewing the checker

Judging old runs again paid off. The checker was tightened five times as the docs grew: for waiting for the coordinator, the exit
code after SIGTERM, full disks, the old result under `--overwrite`, and a real error message. Two early histories then showed
three violations that it had let pass. A review tightened four more checks.

It was also loosened twice. A queued job's two minutes began only when it left the queue (`4d5ac74`), and any job's stored rows
could stand for its result rows (`eff38fc`). `7344aa4` undid both.

A second review compared each check with its promise, and found five too weak.

- A listing of half the files passed, if the files could not be fetched.
- A raw HDFS error passed for "too few machines".
- A failure needed no JSON.
- A worker could be listed twice, which halves its load.
- Staging files under ten minutes old were ignored, so the check for leftover files could not fail in a short run.

The stricter check of the list of workers found two bugs. In a history that had passed, an executor and its replacement were
reported as two workers. Later, [five workers were reported as six](late-bugs.md#a-cluster-of-five-workers-reported-six).

That review added one exemption: `batch` and Spark SQL print no stages or counts, so the checks that need those skip them. Two
limits are stricter than promised: those jobs are timed against plain joins, and a worker that paused together with all the others
counts as up.

## Racing overwrites

Jobs on the workers take turns, so the racing jobs run on embedded Spark, over the cluster's HDFS. Left alone, they would still
reach their commits seconds apart. So they talk to the name node through a TCP proxy, which holds back and delays calls that
contain the word `rename`. The checker orders the jobs by their progress lines.

We tested this scenario against builds from which [the two fixes of the commit's
races](commit.md#a-race-of-overwrites-with-two-winners) had been taken out (`7e137bb` is the first, and `f32dab4` the second):

| the proxy | fixes taken out | races | the loser moved the winner's result | the checker saw it | two winners |
| --- | --- | --- | --- | --- | --- |
| gathers the jobs' first renames, and delays every other one | the first | 10 | 3 | 1 | 0 |
| **gathers their second renames too, and delays each by 0.1 s or more** | both | 20 | at least 12 | a reader found nothing in 12 | 3, all reported |

Two runs between those found nothing, because they tested the fixed commit by mistake: we had replaced the storage jar, but the
Spark jar holds a copy of it. The race that only the second fix prevents needs a job that begins after the winner's commit, and
this scenario has none.

## What we learnt, and wrong guesses

- New kinds of fault found more than new kinds of job. Refusals, batches, Iceberg tables and Spark SQL passed their first runs. [A
  hung disk](surviving-faults.md#a-disk-that-hangs), added as soon as the docs promised to survive one, failed its first run: not
  in the job that it struck, but in the next.
- We expected the bugs to be in the commit, and aimed most faults there. The harness found none there. They were in timeouts, and
  in nodes *coming back*. Four of twelve bugs were found by the wait for a healthy cluster, which began as mere housekeeping between
  episodes, or by the cluster's last status.
- A key with few rows and a heavy product was meant to force a second round. But the sample always saw it, and no early run ever
  had a second round, as the count of the stages that were struck showed. Two queries now make the sample miss the hot keys.
- We reported from a log, in the middle of an episode, that a partitioned driver blocks the cluster. That was false: the next job
  took over, and committed in 55 s.
- The first three runs reported that no files were left behind, before anything looked for files.
- The harness sends each signal twice, to catch a process that starts in between. That is harmless for SIGKILL and SIGSTOP. But
  our first fix of the exit code after a SIGTERM during the commit held for one SIGTERM only, and the second signal revealed that.
- We took the test machine's clock to be steady. The machine stood still three times in one series of runs, for 40 to 70 s, and
  the history does not record that. It made some timings fail. By accident it also tried a fault that the schedule lacked, a pause
  of every machine at once, which found [an uneven load that was reported as even](placement.md#when-most-workers-are-replaced).
  That fault is now one of the scenarios.
- We took a race for a new folder to stand for all races. The two races that lost a result needed several overwriting jobs, and
  were found by the commit's own tests.

## The runs before the audit of 0.1

Most shared an overloaded machine. To repeat a run, give its option to `harness/run faults run`. A seed gives the same schedule
only with the harness of its time. Those below 400 belong to `7afae80` or earlier, and 301 to 303 and 109 were replayed with that
one.

| commit | option | workers + coordinators | jobs that met a fault | violations |
| --- | --- | --- | --- | --- |
| `385ddca` | `--seed` 101, 102, 103 | 5 + 1 | 32 | Six. A worker that lost only its peers hung the job. A frozen worker made a 25 s job take 193 s. Jobs failed when the only coordinator lost power. A worker never rejoined. A queued job took 184 s to report too few machines. Full disks on a minority failed the job. |
| `bc0d9ef` | `--seed 104` | 5 + 3 | 6 | Catching up spread a stale journal segment, and a name node never started again. |
| `bc0d9ef` | `--seed 105` | 5 + 1 | 9 | SIGTERM during the commit gave exit code 143, although the job had committed. |
| `19d4a0e` | `--seed 106` | 5 + 1 | 24 | none |
| `0390d19` | `--seed 107` | 5 + 1 | 22 | none |
| `eff38fc` | `--seed 108` | 5 + 1 | 33 | none |
| `eff38fc` | `--seed 204` | **16 + 1 separate one-core machines** | 17 | none |
| `eff38fc` | `--seed 205` | **16 + 3 separate one-core machines** | 20 | A power loss tore a name node's checkpoint. |
| `945b663` | `--seed 109` | 5 + 3 | 25 | A coordinator with an emptied disk did not catch up within three minutes. |
| `945b663` | `--seed 110` | 5 + 1 | 28 | none |
| `182caa2` | `--seed 104`, replayed | 5 + 3 | 12 | none |
| `42aef16` | `--seed 109`, replayed | 5 + 3 | 25 | The emptied disk again. A job behind a partitioned driver took 95 s against a limit of 94 s, the test machine's first pause included. |
| `42aef16` | `--seed 111` | 5 + 1 | 18 | none |
| not recorded | `--seed 1` (`.ci/faults`) | 3 + 1 | 5 | The exit code after SIGTERM again. |
| `23c0112` (later) | `--seed 1` (`.ci/faults`) | 3 + 1 | 5 | none |
| `daf3b2c` | `--seed 301` | 5 + 1 | 26 | One worker took 4.08 times the average load. Two jobs were late, 106 s and 112 s against 80 s and 92 s, each across a pause of the test machine. |
| `daf3b2c` | `--seed` 302, 303 | 5 + 3, 5 + 1 | 53 | Twice, a queued job reported too few machines too late. One more error came after 149 s, across a pause. |
| before `83cc573` | `--seed 1201`, by the engine's authors | 5 + 1 | not recorded | Two workers of five committed, at 2.76 times the average load. |
| `7afae80` | `--seed 408` | 3 + 3 | 16 | none |
| `34735c0` | `--seed 411` | 5 + 3 | 44 | none |
| `34735c0` | `--seed 109`, replayed | 5 + 3 | 24 | By the stricter checker: an executor and its replacement were reported as two workers. |
| `7e0d4d1` | `--seed 461` | 3 + 1 | 6 | none |
| `e9c7936` | `--seed 412` | 5 + 1 | 18 | A job that began while a minority's disks hung was not done after 300 s. |
| `6d94578` | `--seed 1` (`.ci/faults`) | 3 + 1 | 4 | none |
| `6d94578` | `--seed 303`, replayed | 5 + 1 | 35 | none |
| `6d94578` | `--seed 1202`, by the engine's authors | 5 + 1 | not recorded | A second full disk failed the job. Disks that hung during a table's commit failed the job as `INTERRUPTED`. None when replayed at `5a6203b`. |

## The last audit

This is the audit of 0.1.

**The default scenarios hardly reached [our speculative attempts or the fetch proxies](broken-links.md).** On five workers,
excluding any one made the whole stage be placed again, and the scenario with slow workers slows a majority. In two runs of the
default scenarios, a speculative attempt ended a stage in 2 of 118 Spark applications, and a proxy served blocks in 1. With four
new scenarios on 9 to 12 workers, it was 108 and 38 of 193. evenjoin logged neither event, so the copy under test had more of
Spark's logging turned on: the scheduler's on the driver, and on the executors the replies of the proxy's server.

**A review of the checks for races** found one that had become looser. An overwrite that exited with "already there" was excused
by any concurrent job that *may* have committed, such as a killed one. Now that job must have committed, or a reader must have
seen its rows. A race counts only if the loser began 2 s before the winner's commit. In the first run of races below, all 24
losers did.

| run | options of `harness/run faults run` |
| --- | --- |
| the default scenarios | `--seed 1301`; `--seed 1302 --coordinators 3` |
| races | `--seed 1303 --workers 3 --clients 3 --scenarios OVERWRITE_RACE`, and the same with `--seed 1309` |
| the four new scenarios | `--seed 1304 --workers 10 --scenarios B,B,B,S,S,S,R,R,H` |
| | `--seed 1305 --workers 12 --scenarios B,B,B,S,S,S,R,H,H` |
| | `--seed 1306 --workers 9 --coordinators 3 --scenarios B,B,S,S,R,H` |
| | `--seed 1307 --workers 9 --scale 8 --scenarios B,B,B,S,S,R,H` |
| failed minorities | `--seed 1308 --workers 9 --scenarios MINORITY,STAGGERED` |
| failed drivers | `--seed 15976 --workers 3 --scenarios DRIVER --episodes 5`; picked beforehand, for a schedule that partitions the drivers of three batches |

B stands for `BROKEN_LINKS`, S for `STRAGGLER`, R for `SECOND_ROUND` and H for `HIDDEN_INPUT`.
