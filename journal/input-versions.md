# One version of the inputs, and what makes a repeat the same job

**Decision.** Each listed file has a version, taken from the file system's own identity of it. Readers compare it when they open
the file, and the job compares all before the commit. A repeat is the same job only if these versions, the SQL settings and the
*evaluated* condition are equal.

## The problem

A job reads each file several times: its footer, its keys for the profile, everything for routing, and again if a task is rerun.
0.1 knew a file by its name, length and row count. A file of the same length that was renamed over an input during routing gave
exit code 0, with 4 million old rows and 4 million new. A repeat knew it by name, length and time, and knew the condition by its text:
`t < current_timestamp()` was `already_committed` with 1 row, where a new run has 12.

A test changes a file in six ways, at four moments, under our reader and Spark's. 0.1 fails 46 of its 49 cases, and all 8 tests of repeated commands.

## What a version is

| option | verdict |
| --- | --- |
| length and modification time | `cp -p`, `rsync` and a rename keep both |
| a checksum of the footer | a footer has no checksum of the pages, so the same values in another order can leave it equal; and it costs a read of every file before the commit |
| a checksum of the content | exact, but reads all columns of all files twice more |
| **inode and change time; HDFS file id; etag** | comes with a listing; no program can set a change time |

Only the last was built. The inode is needed beside the change time, since swapping a folder or a link touches no file. The device's
number is left out, because a restart may change it, and a repeat must still settle a crash. So is the inode on FUSE and SMB, which may
number a file anew; neither was tried.

The price is that `chmod`, `touch` or a new hard link on a local input [counts as a change](#why-a-chmod-counts-as-a-change). What goes unnoticed is an HDFS file that is truncated,
appended to its old length and given its old time.

A folder is listed once, and 16 at a time: 300 files in 3 folders cost the name node 3 calls. 200,000 local files
took 3.1 s in a cold JVM, then 0.7 and 0.3 s, on a busy machine.

## Why a chmod counts as a change

A `chmod`, `touch` or new hard link during a job makes it start over, where Spark just goes on. Each moves the change time and keeps the
inode and the length, and so does a rewrite in place. We looked for a test that tells them apart once the change time has moved. These were
judged on paper, and none was built:

| option | why not |
| --- | --- |
| accept it if the mode, owner or link count differs, and the modification time does not | The change time records only the last change. `cp -p` over a file rewrites it, and sets both its mode and its modification time. A `touch` looks exactly like a write. |
| compare footers | A footer has no checksum of the pages, so the same values in another order can leave it equal. |
| compare the pages' checksums | They are optional, and lie in each page's header, not in the footer. |
| compare a checksum of the content | It must be of the *old* content, which is gone by the time that the change is noticed. So every job would first read all columns of all files. |
| let each reader checksum the bytes that it reads, and read those again | Sound, but every job pays for it in its scan, and Spark's own readers do not tell what they read. |
| compare Hadoop's `.crc` side files | Only files that Hadoop wrote have them, and every job would first read them all. |

Every sound test needs something of the old content, taken in advance, at a cost to all jobs for a rare event. Every free test lets some rewrite
through, which gives wrong rows. So the job starts over with new versions, which is sound whatever the change was: after a real rewrite it joins the new content.
At first it failed instead, which broke the rule that no query fails because of our jar. A file that was replaced, or has another length, still fails the job, since
its table is being rewritten and the listing may be wrong too.

In Spark SQL the whole statement is planned again (`StartOver`), because adaptive execution may have shuffled the old content already. Spark's readers let a change of times
pass, since an error in their stages would end the statement before our write runs; the check before the commit finds it. HDFS and object stores are not
affected by `chmod`, since their versions have no change time.

## When it is compared

A check before the commit misses a folder that was swapped and swapped back. So a reader also compares the version after it has opened a
file, which costs one call to the file system. Spark's own scans get there through a subclass of its Parquet format that
carries the versions. Other formats and Hive's own readers are [wrapped once they are planned](bug-t15-unnoticed-changes.md).
They used to take their versions when our write began, and so missed a change during an earlier stage. Now they too take them when the statement is planned (`PinnedScans`).
Of a Hive table's partitions that a subquery selects, none were compared. Now all are, but a missing file passes: its reader would have failed if it had needed it.

Four things must not fail, since Spark finishes them:

- **A file that comes later** is not in the listing. 0.1 listed twice and failed if the two differed; now the second is cut down to the first.
- **A partition that is not read** may change, so only those that the filters select are compared. If a subquery selects them, only
  the readers know which, and their checks must do.
- **Each worker may have its own copy** of a local file, with its own inode. A version says which boot and mount namespace it was taken
  in, and elsewhere only the length counts.
- **`ignoreMissingFiles`** in Spark SQL lets a file go, though not change.

Two mistakes on the way. The versions were first broadcast as a record, which Kryo cannot serialise. And a scan of ORC took its versions
in each attempt, so that a job which started over forgot the change.

## A condition that moves

| option | verdict |
| --- | --- |
| refuse `now()` | "the last hour" is a fair thing to ask |
| never call such a job committed | `current_date` means the same all day, and `verify` could not know which time was meant |
| **fix the values once, run with them, and record them** | one meaning for every attempt, for a repeat to compare, and for `verify` to use |

Spark's own rules supply the values. The parser reads `TIMESTAMP 'now'` before any rule can see it, so such words are found in the text.
Spark refuses `rand()` and `uuid()` in a join's condition. Subqueries failed with advice to try again, and are now refused.
One case remains: a *column* of bare times, such as `12:00`, that is cast to a timestamp takes the date of the run.

After an unknown outcome, the same command must tell what happened, and yet not call an old result current. Nothing on disk tells
a repeat that settles a crash from tomorrow's run. So there is a third answer, `STALE_RESULT`: this command did commit, then, with that
meaning. In a batch it fails only its own line.

Spark has hundreds of SQL settings, and a list of those that change rows would go out of date. So the list is of those that change only
speed. One that is missing from it costs an `OUTPUT_EXISTS`, and never a stale result.
