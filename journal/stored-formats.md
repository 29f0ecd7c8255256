# Stored formats have types of their own, and tests open what earlier releases wrote

## The problem

A finished checkpoint of 0.2.0 (f7e19290) was refused by 4dc6c761 for an unchanged batch, with "Undo that change". On the batch `finished.sql`, all 6 lines that were done
got that message. The fix of a stale result had added settings and locations to the hash of a line's meaning, and changed its separator. The changelog said so, but the program could not tell an old hash from a changed line.

Two more changes were hidden behind that refusal. A table's definition had moved from `table.sql` to `table`, so the tables of lines that were done would have been missing. And a line's id in the record of its commit was computed differently,
so its interrupted append could not have been completed.

The root was that no test had a file of an earlier release. Manifests, moves and footprints were also the JSON of live classes.

## Stored types

| option | |
| --- | --- |
| `@JsonProperty` on the live classes | Puts Jackson into `core`. A new accessor or component still changes the file. |
| JSON trees built by hand | Each name is spelt twice, and the compiler checks neither. |
| **records that only the files use** | About 400 lines of conversions. A new component of a live record does not compile until someone decides what old files mean. |

**A wrong guess.** The first version of the stored types was written from the live records' components, and so was the expected text of its test. Both lacked `inFolder`, which Jackson had derived from
`DataFile.isInFolder()` in both releases. The test that reads a real release's manifest and writes it again found that at once. The field is written again, and never read.

## The releases' files

`cli/src/test/stored/make` runs a release's own build, and packs what it leaves into an archive of about 50 kB. It takes two minutes.

- **Archives,** since git keeps no empty folder, and a checkpoint is mostly those.
- **Interruptions are real kills.** A preloaded `rename` sends SIGKILL after the first rename to a path that matches a pattern. That works on any build, without a hook in it.
- **The object store** is a local folder mounted as `gs://bucket` by Hadoop's `ViewFileSystemOverloadScheme`. Its records are those of any object store. The pending uploads of S3's magic committer live in the server, and are not covered.
- **The root is fixed,** because the hashes cover absolute paths. Tests take turns there under a file lock. Rewriting the paths would have meant computing the hashes with the code under test.
- **Unpacking changes inodes,** so every input counts as changed. A rerun therefore compares rows or asks, where on the user's disk it may finish from the digests alone. The tests pin a statement's form, but not the digest of its inputs' versions.
- **What failed:** at first every run declared all tables. In 4dc6c761 that repaired the commit which the run before had left, and the archive lacked it. So each test of a SQL commit first checks the rows that the interruption left. That check later showed that a second thread could rename before the kill, so renames now take turns.

## Checkpoints of 0.2.0

| option | |
| --- | --- |
| refuse them all, with the true reason | The user must work out what is left, and a mistake doubles an append. |
| skip only what is proved unchanged | That is nothing: every line depends on settings, which 0.2.0 did not record. |
| **check all that 0.2.0 recorded, and say what it did not** | An unchanged batch finishes. A changed setting or location of a line that is done goes unnoticed, as it did in 0.2.0. |

`OldCheckpoint` reads the old format in place. Converting the folder would have needed a crash protocol of its own. Three cases cannot be proved safe, and each has its own error:

- A statement that is done is no longer in the batch. It has no footprint, so any other may be an edited copy of it.
- A write through Spark's commit had begun, and its target's files have changed. If they have not, it runs again. A write that reads its own target and has no record of a commit is refused too, unless 0.2.0 noted its files.
- A `join` line precedes a statement that is done and depends on it. 0.2.0 recorded no join lines, and [its results are not reused](bug-new-repeat-keeps-an-old-wrong-result.md).

**What failed.** A trial with richer columns stopped at `CHAR(4)`. The text in `table.sql` spells out `COLLATE UTF8_BINARY`, and Spark cannot read the JSON that it writes for that type. `OldTable` removes those words, and the archives now have such a table.

## Reruns on the same disk

The archives cannot show that a digest of inputs is unchanged. So we killed 15 SQL writes and 3 batches of 4dc6c761 inside their commits, and ran them again in place with the new build. None doubled or lost a row.
Ten appends and an overwrite gave stock Spark's rows. An append that reads its own target asked the user, as it does within one build.
In a run of their own, two of three overwrites of their own input were completed. The third has `x > 5` on a double, which `RestateFilters` now rewrites, so it asked, and `complete` gave the right rows.
That is left so: the old run may have lost NaNs under just such a filter. In the run of all 15, all three asked, and did so under 4dc6c761 too; the cause was not found.

## Cluster folders

These are mostly HDFS's own files, and opening them takes a running cluster. So only their descriptions have a test, `StoredClusterTest`. Both were tried once by hand: each release started two workers, took two tables, joined them to 520,402 rows and stopped.
The new build started each folder, verified that result, and joined the tables again to the same count.

## Code for old programs

A search for version numbers, aliases and deprecations found none that only keeps an old program running. The branches in `JobFolder`, `CommitterAppend` and `RerunPolicy` open records of 0.2.0, and now have tests on real ones.
`NodeFolder.runsEarlierVersion` refuses running nodes of 0.2.0, whose ports are open to anybody. The defaults for old manifests have moved from `JoinReport` and `StageSpan` to `StoredReport`.
