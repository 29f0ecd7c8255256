# A name node can take over a minute to start on an overloaded machine

**How it showed.** In one run of CI, at a load average of 160 on 32 cores, `OldCoordinatorDiskIT` failed at its last line. `cluster get`
gave up with `TOO_FEW_MACHINES` after 60 s without an active name node. The logs of that run are gone.

**What we ran.** The test's steps, seven times on that machine, at load averages of 125 to 230, with the daemons' logs kept. Three runs
had busy loops in the test's own process session, from the start of B on. They stand for CI's other tests: Linux, with its
autogroups, shares the processors between sessions first, and CI's session had 61 to 76 runnable threads when we counted.
`cluster up` gives each node a session, but the coordinators that this test starts again stay in CI's.

| cores | busy loops | a name node starts, until one listens | from then until one is active | from the wipe to the file |
| --- | --- | --- | --- | --- |
| 32 | 0 | 21 s | 3 s | 21 s |
| 32 | 0 | 22 s | 3 s | 21 s |
| 6 | 0 | 20 s | 2 s | 16 s |
| 2 | 0 | 30 s | 2 s | 26 s |
| 32 | 12 | 46 s | 4 s | 47 s |
| 32 | 30 | 79 s | 5 s | 77 s: the same error, and then a second `cluster get` |
| 32 | 65 | 83 s | 5 s | 77 s |

The file was whole in all seven. The command's 60 s begin only once it has started itself, which is presumably why the last run passed.

The run that failed, in seconds after B was wiped:

| | |
| --- | --- |
| -10 | A and C start their daemons. |
| 2 | Their ZooKeepers have a quorum, although A's had just begun to follow B's. |
| 10 | The old sessions have expired, and with them any lock of B's. |
| 15 | Both journal nodes listen. |
| 5 to 55 | Jetty unpacks each name node's web pages. |
| 66 | `cluster get` has given up. |
| 69 | The first name node listens. A second later it has heard from a data node and left safe mode. |
| 74 | It has fenced B, recovered the journal, and is active. |
| 77 | A second `cluster get` has the file. |

**Cause, in these runs.** The name nodes got too little of the processors. 67 s after its start, the main thread of one had run for 8 s and
had waited for a core for 57 s. The test wipes B as soon as A and C have processes, so nearly all of their start falls within the
command's 60 s. The longest step, 45 s of the 79, is Jetty's: it inflates Hadoop's whole jar, 30,750 files and 142 MB, to take out a few pages.

We saw no race and no stall in the election, the fencing, the journal's recovery, safe mode or the data nodes' return. One daemon ended by
itself: with 65 loops, a master did not get its own answer within 20 s while it started, and was started again a second later.

**Decision.** Nothing was changed, so the test can fail again on a machine that busy. The error is explicit, nothing is lost, and the
cluster comes up by itself. These were not tried:

- Ship the web pages unpacked. That could save a third to a half of a name node's start, but it only moves the load at which 60 s run out.
- Let the test wait for an active name node before it reads. It would check the same data, but no longer that they are back within 60 s.

**Unknown.** The failure in CI had the same message under a like load, but without its logs we cannot prove that it had this cause. Seven
runs do not rule out a rare race.
