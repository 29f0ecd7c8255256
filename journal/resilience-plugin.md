# Quick recovery as an optional plugin

**Decision.** Everything that speeds up recovery is one optional Spark plugin, `resilience`, which the join does not import.
Its driver side acts on its own findings inside Spark's scheduler, and its fetches go through Spark's own block fetcher.
So it serves any Spark job, and the join is correct without it.

**Problem.** In 0.1 the failure detector only published two sets in static fields. The join's own scheduler read them, cancelled the
stage and submitted it again. That scheduler could hang a query and [is gone](load-cap.md), so nobody would have acted on the findings.
The two earlier entries, [surviving faults](surviving-faults.md) and [broken links](broken-links.md), say why the detector and the proxies exist.

## Taking an executor out, and back

| option | why not, or why |
| --- | --- |
| Kill or decommission it | Cannot be taken back, and the replacement starts on the same bad machine with a clean record. |
| `spark.excludeOnFailure` | Counts failed tasks. A frozen executor fails none, and one that has lost its peers blames them. |
| Kill its tasks and wait for the answer, as 0.1 did for `verify` | A frozen executor never answers, so its tasks stay running until Spark's timeout. |
| **Mark it inactive, and report its attempts as killed on its behalf** | Chosen. Spark reruns only those tasks, counts no failure, and ignores what they say later. |

The mark is Spark's "loss reason pending". The other mark, "pending removal", would stop Spark from replacing an executor that stays
frozen, and clearing it could undo a removal by dynamic allocation. If no executor would be left, none is excluded.

A dead executor's map output is unregistered, and a reader that has waited 1 s for it gives up. That fetch failure names no executor,
on purpose. One that names it makes Spark drop its block manager, and an inactive executor that tries to register again is told to exit.
Each such failure costs the stage an attempt, so our settings allow 100 where they allowed 10.

## Fetching through Spark's own reader

0.1 had a reader of its own, with its own limits, which the join found through a static field.

| option | why not, or why |
| --- | --- |
| Keep that reader, behind an interface and a setting | Other jobs would still wait out the timeouts, and its memory limit was its own. |
| Replace the block manager's client by reflection | The least code, but it writes a final field, and cannot know which blocks are too large for a proxy. |
| **A shuffle manager that gives Spark's block fetcher a hedging client** | Chosen. Limits, corruption checks and metrics are Spark's. |

The price is a shuffle reader that repeats Spark's, because that takes no other client. A tile needs several ranges of the
shuffle, and Spark's interface reads one; so the join opens up to eight readers ahead, within Spark's limit on bytes in flight.

## A damaged block is a failed fetch

Spark takes the end of a stream inside a record for a clean end, and any other error of a deserializer for a failure of the task.
A test damages the shuffle files in five ways during a join. On 0.1's reader all five failed it: emptied, halved and zeroed files as
`INPUT_CHANGED`, and the others with a wrong checksum or a negative array size, since a frame's header had no checksum.

The deserializer does not know whose block it reads, so it cannot report a failed fetch. We could have read each block again to find
the culprit, but a file cut exactly between two frames would still look whole. So each shuffle block now ends with a marker of 49 bytes, damage
ends the stream, and a missing marker names the map task. Spark then makes that executor's output again.

## What each mechanism is worth

`nightly` with 200 million rows a side, as a full join to HDFS, on 80 virtual machines of one core (`0c6c2f1`, with a temporary
switch for each mechanism). Each figure is one run of the whole command, in seconds, after one run to warm the cluster. Faults
struck 29 s in, during the join stage, and lasted. Every run committed the same number of rows; they were not verified further.
The machines' processors differ, and their network uses their cores.

| fault | 0.1 | now | with one mechanism off | so |
| --- | --- | --- | --- | --- |
| none | 48.1 | 48.7, 48.2, 45.4 | connecting to peers during the map stage: 48.1, 44.4 | deleted |
| none | | the same | tasks at the lowest priority: 49.5, 49.2, 45.4 | deleted |
| 4 workers cut from 20 others | 50.1 | 51.4 | fetch proxies: **93.2** | kept |
| the same | | the same | avoiding data nodes: 53.5 | |
| 4 workers cut from all other workers | 52.8 | 57.7 | avoiding data nodes: **76.7** | kept |
| 4 workers frozen | | 56.6 | | |
| one worker's disk hangs | | 61.8 | the executor's disk probe: 49.2 | not shown; kept |

Commit `0c6c2f1` still has both deleted mechanisms. They were added for 400 workers, and we have measured them only on 80. Losing four workers
cost 5 s more than with 0.1, in one run of each.

The hung disk measured nothing: the job ended before the probe had excluded anybody, so the two runs differ by chance. The probe
stays because it also finds broken disks, and because speculation, which is all that would be left, is off in a stock Spark. The
JIT compiler's low priority and the search for the active name node were not switched off.

The fault harness found no violation in 42 faulted jobs on 5 workers, on a busy machine, with the code of `2602823`:

    harness/run faults run --seed 7 --episodes 8 --scenarios MINORITY
    harness/run faults run --seed 8 --episodes 14 --scenarios MINORITY,BROKEN_LINKS,STAGGERED,FULL_DISK,HUNG_DISK

## Not solved

- A map task's share of more than 16 MB is never proxied. Over a broken link its fetch fails, and Spark replaces the excluded
  executor that has the block.
- An executor on the same machine is fetched from over the network, as in 0.1: Spark's short cut first asks it for its folders,
  and would wait for a frozen one.
- The shim has been built and run only against Spark 4.3.

## One jar and one setting

A user of Spark SQL needed a second jar and a dozen settings, and so a silent machine cost nine minutes. The released jar now holds the plugin's classes. The modules stay apart, so the join still cannot import them.
Spark initialises a driver plugin before it makes its scheduler, and before any executor asks for the settings. So the plugin sets those that are missing.

- `spark.network.timeout` and the heartbeats are left alone. The driver has read them by then, and they govern every call of a user's application. The plugin shortens only the shuffle's own timeout.
- The HDFS client is left alone too. An executor may fetch the application's jars from HDFS, before it has the class that `fs.hdfs.impl` would name.
