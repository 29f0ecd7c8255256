# Coordinators that return with an old or empty disk

**Problem.** With three coordinators, a change to HDFS's names is saved once two journal nodes have it. That holds only
while no disk forgets. If C lags, and A comes back from a snapshot while B is away, A and C are a majority that has never
heard of the last commit. We tried it with catching up switched off: a file that `put` had confirmed "does not exist".
ZooKeeper has the same hole, and a name node with an empty disk does not start at all.

| option | why not |
| --- | --- |
| HDFS's own tools: `-bootstrapStandby`, and a journal node that formats itself from its peers | They cover only an empty disk, and need the others' daemons running. The journal node comes back without its promised epoch and with no open segment, and votes. |
| Tell an old disk from a current one by a counter that the peers witness | The peer that lags is the one that has not seen the counter move. |
| Go on with one peer if it remembers that the third was already gone | Unsound when a partition moves: the third returns just as that peer is cut off. Closing the gap with leases would stop the cluster under a moving minority. |
| **Every start waits for both others, and copies what it lacks** | Chosen. |

The first three were set aside on paper. The chosen rule is that of Viewstamped Replication's recovery, and treats every
start alike, so the rare case runs on the common path. Its price: while one coordinator is gone, another that restarts
waits. Only a person knows that a machine is gone for good, so there is `--lost HOST`; an empty replacement does too.

`CatchUp` copies files between the nodes' own processes, not between daemons, since after a power loss of all three no
daemon may run yet. One mechanism serves the checkpoints, the journal and ZooKeeper; `Part` says how each is ordered.

**Creating the store fell out of it.** The usual recipe starts three journal nodes, formats one name node, bootstraps two
and formats ZooKeeper, in that order, on three machines. But an empty journal is one file, the name node's identity. So
`node init` formats on one machine with no network, and the other two are simply empty disks that catch up. It is a
command and not a flag of `node coordinator`, because a flag stays in the service file until the day the disk is lost.

## What faults found

- **HDFS does not force its checkpoint.** We cut the power of 20 machines just after a commit, which by luck was a second
  or two after the first checkpoint. It came back with 0 bytes beside a forced `.md5`, and a name node tries only its
  newest. Worse, catching up took the torn file for the furthest copy and spread it, so all three failed to start. We had
  read that edits are forced, and assumed the same of checkpoints. Now a coordinator checks each against its digest before
  it shows its store to anyone. The same disks then came up in 37 s, and the result verified (601,575,854 rows).
- **Nor does Spark's master force what it remembers.** We chose its RocksDB mode over plain files, taking it to be safe
  from crashes. The fault harness cut the only coordinator's power during a job: the master came back empty, killed the
  job's executors as unknown, and the job failed with exit code 4. `DurableRecovery` writes forced files.
- **Copying spreads damage.** The harness wiped one coordinator and restarted the other two, in turn, and a name node never
  started again. HDFS's own journal syncer had put a finished segment beside its stale open twin, after which that journal
  node serves neither; harmless on one, but we copied the pair to all three. Catching up now drops every open segment
  but the last, and the syncer is off.
- **The others do not hold still.** We listed the files and then fetched each by name. But the journal renames its open segment
  every 5 s and keeps hundreds of old ones, so after a quarter of an hour an empty disk never got to the end. Fetching the open
  one first only narrowed the race: it did catch up from 259 real files, and still fails a test that rolls every 20 ms. Now a
  peer sends a whole part as one `Snapshot`, whose changing files it holds open. Hard links would do the same, but not on a
  full disk. From about 270 files, the node had caught up 2 s after it was started.
- **A worker can be forgotten.** After 300 s of deafness the master had dropped it, and ignored its heartbeats for ever.
  `Membership` restarts a worker that the active master does not list.

A second power loss of all 20, just after another commit: serving again 35 s after the nodes were started, result verified.
