# The commit protocol for a folder: atomic, durable, and safe from zombies and races

**Decision.** A job writes into a staging directory of its own, forces the files to disk, and publishes the winning attempts'
files by one rename. An overwrite takes two renames, and is rolled back after a crash between them. Dead jobs and concurrent
writers are fenced by renames, not by locks.

**Since 0.1.** [Appends](appends-and-readers.md) use the same protocol, and [Iceberg tables](iceberg.md) have their own. The job
also [checks its inputs' versions](input-versions.md) before it commits.

## The problem

A result must appear whole or not at all, hold only the winning task attempts' files, and survive a power loss a moment later.
Spark's own committers give none of the three. They move files into the output one at a time, delete the old result before writing
the new one, and force nothing to disk. Every second that we spend on this is added to the job's time.

The package `storage/commit` has diagrams of the protocol, and [the docs](../docs/guarantees.md) say what users see.

## Shutting out zombie tasks

A task that was killed or given up may wake and write at any time. Our tasks create files without ever creating a parent folder,
so once their folder is gone they can add nothing, not even stray files. The winners' files can leave that folder in two ways:

| 10,000 files, HDFS in one process (3 data nodes, edit log forced) | seconds |
| --- | --- |
| rename each winner's file, one after another | 58.7 |
| **rename the folder once, list it, and delete the losers' files** | 0.4 |
| the whole commit that way, with the manifest and the check of every HDFS block | 2.4 |

That is one run, on a machine with three times more runnable threads than cores, so trust only the ratio. The single rename is
safe because the name node resolves a path and creates the file under one lock. A kernel does not, and NFS creates a file by its
folder's handle, whatever the folder's name is by then. So on a local disk we do move each file.

## Forcing files to a local disk

Four threads wrote 16 files of 48 MiB, pausing 15 ms after each MiB in place of computing. Five runs on a busy machine:

| | seconds until durable, median (range) |
| --- | --- |
| never force (not durable) | 3.38 (3.21 to 3.45) |
| force all files at the commit | 3.66 (3.63 to 3.82) |
| each task forces its file when it closes it | 3.49 (3.43 to 3.55) |
| **background threads force every 8 MiB, and the commit waits for them** | 3.30 (3.18 to 3.41) |

So durability costs nothing that we can measure, as long as the disk keeps up. We expected a larger difference. This disk took the
768 MiB in 0.3 s, which is six times its sustained rate, and a result of many gigabytes will not be so lucky.

The simpler plan was to force in the background, and let the driver force everything again. That is wrong: Linux reports a failed
write-back only once, so the second `fsync` succeeds. So the commit waits for the very call that would see the error. An executor
in another process cannot hand that call over, and waits for it by itself.

## Two forced replicas on HDFS

`SYNC_BLOCK` forces each HDFS block. But a write pipeline may silently shrink to one machine, and the replicas that the name node
makes later are not forced. Counting replicas at the commit cannot tell forced from unforced ones. So the writer calls `hsync` one
byte before each HDFS block ends, while the pipeline still exists, and counts the pipeline's data nodes.

The commit counts again, because machines die meanwhile. Our first version believed the name node, which by default still lists a
dead data node for 630 s. Now only data nodes with a recent heartbeat count. With two of five workers dead, three in ten of the
HDFS blocks written earlier have one replica left, so the case is not rare. Waiting for the name node to replicate them takes 30 s
to ten minutes, and starting over costs the whole job. So the driver rewrites those files instead, up to 4 GiB. At full size, with two copies, one data node holds more
than that, so the commit then waits up to two minutes for the node or for new replicas before the job starts over.

## Overwriting

HDFS has no atomic swap of folders, and Java 17 cannot call Linux's. A pointer file or a link would make the output something
other than a plain Parquet folder. So an overwrite is two renames: the old result moves into the job's folder, and the new one
moves out. Any process can recover from a crash by one rule: if the new result never left the job's folder, the old one goes back.
Rolling forward would save the work, but then a job that had been reported as failed could appear later.

The suffix of the job's folder goes from `staging` through `fenced` to `trash`, and each state is needed. Without `fenced`, a
process that cleans up after a paused job could find no old result in its folder, and delete the folder just after the job has
moved one in. Without `trash`, a crash halfway through the deletion would leave half an old result that looks ready to be put
back.

Fencing also settles a rename whose answer was lost. After the fence the rename can no longer happen, so one look tells whether it
did. The outcome is unknown only if the file system stays unreachable.

`--overwrite` always joins again, even on unchanged inputs. A needless join costs time, but a skipped one is wrong if the
condition reads the clock. It replaces only a flat folder of Parquet files, so that `--out ~ --overwrite` harms nothing.

## Telling whether a job is dead

A clean-up that goes by age alone either leaves dead jobs' files for days, or kills a slow job. So each job holds a lease. On a
local disk that is a file lock. On HDFS it is an empty file held open, which the client renews and the name node times by its own
clock. We thus need no heartbeat of our own, and no agreement on time. A job that is wrongly taken for dead loses its work and
nothing else, since it is fenced first.

## What the tests found

One suite runs on a local disk and on a real HDFS. At each call that the job makes to the file system, it crashes the job, fails
the call, loses the answer, loses contact, runs a whole concurrent job, or takes the job for dead.

- Java ends the URI of an existing folder with a slash, and Hadoop then says that its name is "". On a local disk, a second run
  therefore took the result's own folder for its parent. The protocol was right, and its path handling was not.
- [The fault harness](fault-harness.md) found two more. A data node that froze while the manifest was written cost the whole job,
  so the manifest now gets a second try. And on 2 GB disks, the 128 MB that HDFS reserves for each open file of a killed task left
  no room for the reruns, so that one job started over five times. HDFS blocks are now at most 1/512 of the free space.

A later suite lets each call that changes anything time out, and take effect at each later moment. It found nothing, since the
fence stops every late rename. But reading the code with that question in mind found two faults, which are now tests.

- A clean-up that saw no fenced folder, and was then paused, threw away the one that had appeared meanwhile, with the old result
  in it.
- A job whose last answer was lost said that it had not committed, if its result had been overwritten and its folder cleaned up
  before it looked. It now says that it does not know.

## A race of overwrites with two winners

A test of six jobs that overwrite one folder at once had passed hundreds of times, and then two of them committed. Job B saw the
old result. Job A replaced it. B's rename then moved *A's* result aside. We had foreseen that, and B puts it straight back. But
job C published in that moment, so A's result was gone after A had reported it. The test with one concurrent job at every call
could not find this: it takes three jobs, and that test looked only at the end state.

| option | |
| --- | --- |
| A lock around the two renames | A frozen process that holds the lock would stop everyone until its lease ran out. |
| The winner fences the other jobs | Two could fence each other, and neither would commit. |
| **The winner makes only their pending renames fail** | Chosen. |

A job creates an empty folder, `aside`, before it looks at the output, and renames the old result into that folder. A job that is
about to publish, with the old result gone, first deletes every other job's `aside` if it is empty, which is atomic. A rename that
rests on an outdated look then fails, and its job looks again. If that was needless, it costs only the look.

### A second race: publishing in another job's swap window

The *swap window* is the time between an overwrite's two renames, when the output folder does not exist. The six-job test missed a
race in it, since all its jobs begin together. So we raced six overwrites with random delays between their calls, starting both
together and at random times.

A job that began *after* A's commit moves A's result aside, as it may. But a loser of A's race that is still alive takes that swap
window for its own. It publishes, or puts back the result from before A. The new job then loses, and deletes A's result.

| races with two winners | at first | with the first fix | with both fixes |
| --- | --- | --- | --- |
| together, local disk | 1,147 of 3,000 | 0 of 3,000 | 0 of 3,000 |
| together, HDFS | 218 of 300 | 0 of 300 | 0 of 300 |
| at random times, local disk | | 19 of 1,987 | 0 of 4,000 |
| at random times, HDFS | | 0 of 300 | 0 of 300 |
| at random times, with crashes, lost answers and lost leases, local disk | | 16 of 2,000 | 0 of 4,000 |

Once in each of the middle column's failing rows, a committed result was also replaced by an older one. The random test was not
kept; a deterministic one tries this race at every call.

The second fix is a marker. A job that finds no output folder creates a folder `gap` in its staging directory, and gives up if any
job has moved aside a result that it did not begin with. An overwrite first removes the jobs that are still in an earlier swap
window. It would be simpler to fence every job that began before A, but those that were still joining would start over and then
overwrite A.

None of this reaches into another user's staging directory, if its permissions forbid that.
