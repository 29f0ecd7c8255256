# Recovering a coordinator whose disk is old or empty

**Decision.** In a cluster with three coordinators, each one waits at every start for both others, and copies the HDFS and
ZooKeeper metadata that it lacks, before its daemons may vote. So a disk that was wiped, or restored from a snapshot, cannot lose
a commit.

## The problem

A *coordinator* is a machine of the cluster that evenjoin launches. It runs a Spark master, a name node, a journal node and
ZooKeeper. With three of them, a change to HDFS's namespace is saved once two journal nodes have it. That holds only as long as no
disk loses data. Suppose that C lags, and that A comes back from a snapshot while B is away. Then A and C are a majority that has
never heard of the last commit.

We tried it with catching up switched off, and HDFS said that a file which `cluster put` had confirmed "does not exist". ZooKeeper
has the same weakness, and a name node with an empty disk does not start at all.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| HDFS's own tools: `-bootstrapStandby`, and a journal node that formats itself from its peers | They cover only an empty disk, and need the others' daemons to be running. The journal node comes back without its promised epoch and with no open segment, and votes all the same. |
| Tell an old disk from a current one by a counter that the peers remember | The peer that lags is the very one that has not seen the counter move. |
| Go on with one peer, if it remembers that the third was already gone | That is unsafe when a network partition moves: the third may return just as that peer is partitioned. Preventing this with leases would stop the cluster whenever the failed minority keeps changing. |
| **Every start waits for both others, and copies what it lacks** | Chosen. |

This is the recovery rule of Viewstamped Replication. It treats every start alike, so the rare case runs on the common path. Its
price is that while one coordinator is gone, another that restarts has to wait. Only a person can know that a machine is gone for
good, and says so with `--lost HOST`. An empty replacement machine ends the wait too.

The files are copied between the coordinators' own supervising processes, not between the daemons, because after a power loss of
all three no daemon may run yet. One mechanism serves the name node's checkpoints, the journal and ZooKeeper. Each has its own
rule for which copy is the newest.

## Creating a new HDFS uses the same code

The usual recipe starts three journal nodes, formats one name node, bootstraps two more and formats ZooKeeper, in that order, on
three machines. But an empty journal is just one file, with the name node's identity. So `node init` formats on one machine, with
no network, and the other two are simply empty disks that catch up. It is a command of its own, and not a flag of
`node coordinator`, because a flag would still be in the service file on the day that the disk is lost.

## What fault tests found

- **HDFS does not force its checkpoint to disk.** We had read that edits are forced, and assumed the same of checkpoints. We cut
  the power of 20 machines just after a commit, which by luck was a second or two after the first checkpoint. The checkpoint came
  back with 0 bytes, beside a forced `.md5`, and a name node tries only its newest checkpoint. Worse, catching up took the torn
  file for the newest copy and spread it, so all three name nodes failed to start. Now a coordinator checks each checkpoint
  against its digest before it shows its files to anyone. The same disks then came up in 37 s, and the result was verified
  (601,575,854 rows).
- **Nor does Spark's master force its recovery state.** We had chosen its RocksDB mode over plain files, believing it safe from
  crashes. The fault harness cut the only coordinator's power during a job. The master came back empty and killed the job's
  executors as unknown, and the job failed with exit code 4. We now give the master a persistence engine that forces its files.
- **Copying spreads damage.** The harness wiped one coordinator and restarted the other two in turn, and a name node never started
  again. HDFS's own journal syncer had put a finalised segment beside a stale in-progress copy of it, after which that journal
  node serves neither. That is harmless on one node, but we copied the pair to all three. Catching up now drops every in-progress
  segment but the last, and the syncer is off.
- **The peers' files change during the copy.** We listed the files and then fetched each by name. But the journal renames its
  in-progress segment every 5 s, and keeps hundreds of old ones. So once the cluster had run for a quarter of an hour, an empty
  disk never finished copying. Fetching the in-progress segment first only narrowed the race: it did catch up from 259 real files,
  but still fails a test that rolls the journal every 20 ms. Now a peer sends all of a daemon's files as one snapshot, and holds
  the changing ones open. Hard links would do the same, but not on a full disk. From about 270 files, the node had caught up 2 s
  after it was started.
- **The master can forget a worker.** After a worker had received nothing for 300 s, the master had dropped it, and ignored its
  heartbeats for ever. A worker that the active master does not list is now restarted.

In a second power loss of all 20 machines, just after another commit, the cluster served again 35 s after the nodes were started,
and the result was verified.
