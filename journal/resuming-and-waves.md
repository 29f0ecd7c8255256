# Resuming and waves

## The problem

A driver that died near the end lost all of the work, since only its heap knew what was finished. And a shuffle that was larger than the local disks was not foreseen:
the job filled them, started over, and failed. Both need the same thing, a run of the join over only some of its keys.

## One mechanism

`KeyRanges` is a set of keys: ranges of the hash, single hashes as exceptions, and a flag for the null keys. `Routes` carries one, and a mapper drops and counts all other rows.
`WaveRun` runs the rounds once for each such set. A resumed job has the keys that its record lacks, and a job with small disks cuts those further.
The number of buckets, the hot keys and the cluster may all differ between two runs. Only the seed must stay, and the plan that says which rows the mappers write themselves.

The counts check it. The rows that the last wave leaves out must be as many as all other waves and runs have routed, and the rows that a finished mapper no longer pads must be as many as its files have.
Otherwise the record is discarded, and the job starts over.

## What is a unit of progress?

These options were compared by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| Always run in eight waves, and record each. | Each wave decompresses both tables again. |
| Route once, and join the ranges one after another, each with its padding and later rounds. | A core has about eight units, so each barrier would idle the cores for half of a range. |
| Record the numbers of units, and keep the plan. | The plan depends on the cluster, which has often changed when a driver has died. |
| Record whatever closes, without a barrier. | |

A file holds several units, and a hot key lies in several files. `KeyTracker` finds the connected groups of files and keys, and a group counts once all its units do.
Workers usually mix tiles and buckets in each file, which makes one group that closes at the very end. So a long job takes its units in steps: a few hot keys at a time, then the buckets, in smaller files.
No step waits for the one before. A job that reaches `join 1` within ten seconds keeps its large files, and one that ends by then writes no record.

Under keys first the mappers write the padded rows, and in a streamed join the pairs too. That is often most of the result. A split is known by a digest of its files and row numbers. If all splits are finished, the next run may cut its input in any way.
If only some are, and it has other splits, it starts over.

## The record

`ProgressLog` has the protocol. Three choices were not obvious.

- **The names of the entries carry the job's identity and the time.** Every job in the same parent folder must decide whether to delete a dead job's directory, and a read could hang on lost data nodes.
- **The entries form a chain of checksums.** On a local disk, a driver that was paused inside a call may still create an entry after it has been fenced. That is then a fork, and either branch is true by itself.
- **A failure to force a file fails the job, but a failure to write an entry does not.** The kernel reports a failed write-back only once, so the commit would not learn of it.

## Waves

The files' sizes predict the shuffle badly, and a wrong guess is costly both ways. So if a rough size comes within a quarter of the free space, the stage `sizes` packs the first rows of some splits as a mapper would.
The smallest disk decides, unless that takes over eight waves. A job is refused only if one key, or a 64th of the shuffle, exceeds all the free space.

## Runs

Each is one run of a full join of 6 and 1.8 million rows, on six executors of one core each, with a slow function in the scan and in the projection. The machine was busy, so the times are rough. Every result had DuckDB's rows.

| what happened | outcome |
| --- | --- |
| The driver was killed when finished tasks had written 45% of the rows. | The same command wrote 55%. So did a statement, after 46%. |
| Likewise at 87%, after 64 s. | The same command wrote 18%, in 41 s. It still read all the input. |
| Each disk had room for six tenths of its part of the shuffle. | The statement committed in waves, after 106 s, and read 32 million rows in place of 16 million. |

[A later run](runs/the-full-size.md#recording-finished-ranges) has what recording costs a long job without faults.

## A window did not resume

The look-back on 16 machines recorded nothing. Its `+ INTERVAL` can overflow, so the bound is wrapped in `NullOnError`, whose accumulator the digest did not know. The property test had such conditions,
but only asked that some of its cases resume. Leaving the accumulator out is safe, since a rerun evaluates those columns on all rows again and so counts the same errors; a test has the failing row in finished work.
The new test then found a second cause: `BETWEEN` has an id that differs each time that it is analysed. A write that cannot be resumed now logs the reason.

At the default settings, three logs still recorded nothing: `look-back`, `bid-requests` and `decoy` have under five million rows, though each took 20 to 42 s on one busy core.
A job now also counts as large with fifty million values. Each log then ran on one busy core, as a command and as a statement of a batch, and was killed at its second entry. Nine resumed, streamed or under keys first.
`conversions` ends within ten seconds, and records nothing. `verify` passed on the resumed `look-back` and `click-spam`, and was not run on the others.

## A takeover from another machine

Two drivers had different host names, so only the lease on HDFS could show that the first was dead. The second began 55 s after the first had been stopped in the second of three waves.
The first was killed, woken while the second ran, or woken after its commit. Each time the second took over 34% of the rows, the result had DuckDB's count and hash sum, and nothing was left beside it.
A woken driver started over, and ended when it found the result. `SECOND_DRIVER` had never shown this, because its second client starts at once and a short job is not worth the wait. The scenario `TAKEOVER` starts it a minute later.

## Limits

- A streamed join does not record its stage `pad table`. In a test whose table had 45% of the result as unpaired rows, the rerun wrote those again. The table fits in memory, which bounds that work.
- A hot key that needs the stage `spread` or `pad`, and a bucket that defers rows, are finished only with their wave. One hot key is never finished in part.
- A resumed run, and each wave, decodes all the rows again before it drops those of other keys.
- Waves are planned once. They do not foresee that the result, or another job, fills the same disks.
