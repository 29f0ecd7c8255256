# The commit

**Problem.** A result must appear whole or not at all, hold only the winning attempts' files, and survive a power loss a
moment later. Spark's own committers give none of the three: they move files into the output one at a time, delete the
old result before writing the new, and force nothing to disk. And every second spent here is added to the job's time.

`storage/commit/Commit.java` and `JobFolder.java` draw what we built; `docs/commit.md` says what users see.

## Shutting zombies out

A killed task may wake and write at any time. Tasks create files without ever making a parent folder, so once their
folder is gone they can add nothing, not even litter. How the winners get out of that folder differs:

| 10,000 files, HDFS in one process (3 data nodes, edit log forced) | seconds |
| --- | --- |
| rename each winner, one after another | 58.7 |
| **rename the folder once, list it, delete the losers** | 0.4 |
| the whole commit that way, with the manifest and the check of every block | 2.4 |

One run, on a machine with three times more runnable threads than cores: trust the ratio only. The one rename is safe
because the name node resolves a path and creates the file under one lock. A kernel does not, and NFS creates by a
folder's handle whatever its name is by then; so on a local disk we do move each file.

## Getting the bytes to a local disk

Four threads wrote 16 files of 48 MiB, pausing 15 ms after each MiB in place of computing. Five runs, busy machine:

| | seconds until durable, median (range) |
| --- | --- |
| never force (not durable) | 3.38 (3.21 to 3.45) |
| force all files at the commit | 3.66 (3.63 to 3.82) |
| each task forces its file when it closes it | 3.49 (3.43 to 3.55) |
| **other threads force every 8 MiB, and the commit waits for them** | 3.30 (3.18 to 3.41) |

So durability costs nothing that we can measure while the disk keeps up. We expected a larger gap: this disk took the
768 MiB in 0.3 s, six times its sustained rate, and a result of many gigabytes will not be so lucky.

The simpler plan was to force in the background and let the driver force everything again. It is wrong: Linux reports a
failed write-back once, so the second `fsync` succeeds. The commit waits for the very call that saw the error, and an
executor in another process, which cannot hand that over, waits by itself.

## Two forced copies on HDFS

`SYNC_BLOCK` forces each block, but a pipeline may shrink to one machine without a word, and the copies that the name node
makes later are not forced. Counting copies at the commit cannot tell these apart. So the writer calls `hsync` one byte
before each block ends, while the pipeline still exists, and counts it.

The commit counts again, because machines die meanwhile. Our first version believed the name node, which lists a dead
data node for 630 s by default. Now only data nodes with a recent heartbeat count. With two of five workers dead, three
in ten of the blocks written before have one copy left, so this is no rare case. Waiting for the name node takes 30 s to
ten minutes, and starting over costs the whole job; the driver rewrites those files instead, up to 4 GiB.

## Overwriting

There is no atomic swap of folders on HDFS, and Java 17 cannot call Linux's. A pointer file or a link would make the
output something other than a plain Parquet folder. So there are two renames, and a rule that anyone can apply after a
crash: if the new result never left the job's folder, the old one goes back. We considered rolling forward, which would
save the work, but then a job that had been reported as failed could appear later.

The job's folder passes through `staging`, `fenced` and `trash`, and each is needed. Without `fenced`, a sweeper that finds
no old result in a paused job's folder deletes the folder just after the job has moved one in. Without `trash`, a crash
halfway through deleting leaves half an old result that looks ready to be put back.

Fencing also settles a rename whose answer was lost: afterwards the rename can no longer happen, so one look tells. The
outcome is unknown only if the file system stays away.

`--overwrite` always joins anew, even on unchanged inputs: a needless join costs time, but a skipped one is wrong if the
condition reads the clock. It replaces only a flat folder of Parquet files, so that `--out ~ --overwrite` harms nothing.

## Who is dead?

By age alone, a sweeper either leaves litter for days or kills a slow job. On a local disk a job holds a file lock. On
HDFS it holds an empty file open, which the client renews and the name node times by its own clock, so we need no
heartbeat and no agreement on time. A wrong verdict costs the victim its work and nothing else, since it is fenced first.

## What the tests found

One suite runs on a local disk and on a real HDFS. It crashes the job, fails a call, loses an answer, loses contact, runs
a whole rival, or takes the job for dead, at each call that the job makes to the file system.

- Java ends the URI of an existing folder with a slash, and Hadoop then calls its name "". On a local disk, a second run
  took the result's own folder for its parent. The protocol was right, and its path handling was not.
- The fault harness found the other two. A data node that froze under the manifest cost the whole job; the manifest now
  gets a second try. And on 2 GB disks, the 128 MB that HDFS reserves for each open file of a killed task left no room
  for the reruns, so that one job started over five times; blocks are now at most 1/512 of the free space.

A later suite lets each call that changes anything time out, and take effect at each later moment. It found nothing: the fence stops every late
rename. Reading the code with that question found two faults, now tests. A sweeper that saw no fenced folder, and was then paused, threw away
the one that had appeared meanwhile, with the old result in it. And a job whose last answer was lost said that it had not committed, if its result had
been overwritten and its folder swept before it looked; it now says that it does not know.

## Two winners, found late

Six jobs overwriting one folder at once had passed hundreds of times, and then two of them committed. B saw the old result; A replaced it; B's
rename took *A's* result aside. We had foreseen that, and B puts it straight back. But C published in that moment, and A's result was gone
after A had reported it. The test with one rival at every call could not find this: it takes three, and it looked only at the end state.

| option | |
| --- | --- |
| A lock around the two renames | A frozen holder would stop everyone for a lease's length. |
| The winner fences its rivals | Two could fence each other, and neither commit. |
| **The winner calls off their renames** | Chosen. |

A job makes an empty folder `aside` before it looks, and renames the old result into that. Whoever is about to publish, the old result being gone,
first deletes every rival's `aside` if it is empty, which is atomic. A rename that rests on an old look then fails, and its job looks again.
Calling one off needlessly costs only that look.

### The gap, again

The six-job test missed a second case, since all its jobs begin together. We raced six overwriters with random delays between their calls, both
together and begun at random times. A job that began *after* A's commit sets A aside, as it may. But a loser of A's race that is still alive takes
that gap for its own: it publishes, or puts back the result from before A. The newcomer then loses, and deletes A's result.

| races with two winners | before `aside` | with `aside` | with `gap` too |
| --- | --- | --- | --- |
| together, local disk | 1,147 of 3,000 | 0 of 3,000 | 0 of 3,000 |
| together, HDFS | 218 of 300 | 0 of 300 | 0 of 300 |
| at random times, local disk | | 19 of 1,987 | 0 of 4,000 |
| at random times, HDFS | | 0 of 300 | 0 of 300 |
| at random times, with crashes, lost answers and lost leases, local disk | | 16 of 2,000 | 0 of 4,000 |

Once in each of the middle column's failing rows, a committed result also gave way to an older one. The loop was not kept;
`aJobThatHasLostPutsNothingIntoALaterJobsGap` tries the case at every call.

Now a job that finds no `OUT` says so with a folder `gap`, and gives up if anyone has set aside a result that it did not begin with. An overwriter
first removes those who are still at an earlier gap (`Rivals.java`). Fencing every job that began before A would be simpler, but those in
mid-join would start over and then overwrite A. None of this reaches into another user's staging folder, if its permissions forbid it.
