# One folder got two kinds of timestamp

**How it showed.** One statement appended a small day, through Spark's writer, and a large day, through ours. DuckDB in New York's time zone then showed one instant as 22:13:20 on the first day and as 17:13:20 on the second, without an error.
Spark read one value.

**Cause.** Spark's writer stores INT96 by default, and ours stored microseconds. Each file is right. DuckDB takes INT96 for a time without a zone, and casts all files to the type of the first.

| option | what is left |
| --- | --- |
| Take Spark's default. | Every folder that an earlier release has filled with microseconds gets the mixture. |
| Follow the folder in our writer only. | Spark's writer adds INT96 to such a folder on the next small day. |
| Change Spark's default when the jar is loaded. | Every table that Spark has filled gets the mixture. |
| **Take Spark's setting, and let both writers follow a folder that has only the other kind.** | A writer without the jar can still add the other kind. |

**Fix.** `FollowTableTimestamps` is a rule of the optimizer, and runs before the writer is chosen. Where folder and setting agree, it leaves the plan alone. Otherwise the command gets a subclass of Spark's format,
which needs no support for a write option. The folder also wins over an explicit setting, which a site may have made for all its jobs. `join` asks the same `TableTimestamps`, and prefers microseconds.
In a batch with SQL statements, a `join` line that writes a partition prefers Spark's setting, since both kinds of line may be planned while the table is still empty.

- Only files that stay count. So an overwrite of a whole folder follows the setting, and an overwrite of the one odd partition repairs a table. `t/day=5` follows the other `t/day=...`.
- A folder of milliseconds gets microseconds. Both are instants to DuckDB, and milliseconds would drop digits. A setting of milliseconds leaves the write to Spark, as before.
- Delta and Iceberg keep microseconds. Their readers take the type from the table, and their statistics need bounds.

**Looking at the folder.** A sample can mislead only where the table is mixed already, and there neither choice adds a kind. The first file of the preferred kind ends the search, and eight of the other decide.
A listing ends after 1,000 entries. With 1,500 partitions that takes 3 requests if the table agrees with the setting, and 17 if it does not.

**INT96 on the fast path.** The writer converts a value once, when it buffers it, so tiles repeat it as cheaply as any other. The reader had INT96 already. Three things would have been lost or wrong with the new default:
a nested timestamp sent the write back to Spark; jobs of a batch shared their pages only with microseconds; and instants of nanoseconds were taken for INT96 too. INT96 chunks now get no bounds, which had been found in the order of their bytes.

**Cost.** A left join at scale 0.4 with seed 4611, in one warm PySpark with `local[4]`. Two of the result's 11 columns are timestamps. Each figure is of one of three alternating runs.
The machine was busy, with a load of about 40 on its 32 cores, so the seconds of CPU say more than the wall times. No quiet machine was free.

| workload | input | result | CPU seconds | wall seconds | MB |
| --- | --- | --- | --- | --- | --- |
| `uniform`, 10.6 M rows | microseconds | microseconds | 7.1, 7.2, 6.9 | 2.3, 2.1, 1.8 | 196 |
| | microseconds | INT96 | 9.5, 8.6, 7.6 | 4.5, 3.1, 3.0 | 186 |
| | INT96 | microseconds | 6.8, 7.6, 6.5 | 2.7, 2.4, 2.7 | 197 |
| `nightly`, 235 M rows | microseconds | microseconds | 8.1, 7.5, 7.7 | 2.3, 2.4, 2.3 | 199 |
| | microseconds | INT96 | 8.8, 8.5, 8.6 | 2.8, 2.8, 3.3 | 189 |
| | INT96 | microseconds | 7.6, 8.2, 6.7 | 2.2, 2.8, 2.5 | 200 |

By the medians, writing INT96 takes 21% more CPU without skew, and 12% more with it. Reading it takes no more.

[Later runs on 32 cores](runs/cost-since-4dc6c761.md) wrote full joins from a new session of Spark. Only one turn was undisturbed, so each figure here is of one run. The sizes repeated to within 0.4%.

| workload | build and result | the statement's seconds | the command's CPU seconds | MB |
| --- | --- | --- | --- | --- |
| `uniform` 15, random times | 4dc6c761, microseconds | 13.95 | 359 | 8,303 |
| | 0657f486, microseconds | 14.84 | 385 | 8,284 |
| | 0657f486, INT96 | 14.86 | 395 | 7,983 |
| `time-sorted` 4.5, inputs in the order of time | 4dc6c761, microseconds | 9.70 | 201 | 1,897 |
| | 0657f486, microseconds | 9.86 | 188 | 1,896 |
| | 0657f486, INT96 | 10.28 | 203 | 1,796 |

Within one build, INT96 took 3% and 8% more CPU. In a disturbed turn it took 5% and 26% more.

**Wrong guesses.**

- INT96 was expected to be larger, since it has no delta encoding. These files are 5% smaller. Inputs in the order of time were then expected to lose, and their result is 5% smaller too, probably because the join does not keep that order.
- `verify` was expected to need no change. Outside UTC it made the same mistake as the user's DuckDB, and refused a right result. `Int96Columns` now makes instants of such columns, in inputs too.
- Following was expected to change only the encoding. We compared appends with stock Spark's, and found that each encoding has its own rebase mode. With `datetimeRebaseModeInWrite=LEGACY`,
  a write without a join to a folder of microseconds turned 1582-10-10 into 1582-10-15, and with `EXCEPTION` it failed. A setting of milliseconds no longer cut the times. A write without a join now follows only if
  none of that can happen, and is otherwise exactly Spark's. A write with a join still follows into `EXCEPTION`, since an explicit error on an old time is better than a mixture, but never into `LEGACY`.
  Giving the writer the other encoding's mode was no option, since the mode of INT64 also applies to dates.
- Looking at a folder was expected to fail only with evenjoin's own errors. A local file with a colon in its name failed every append with Hadoop's `IllegalArgumentException`. Such a file is now passed over.

**Every write now follows.** The exceptions above still gave a folder both encodings. Spark's writer reads its rebase modes once, while it is made, so `WritersWithSettings` makes it under the mode of the session's own encoding.
That changes no value, unless the folder has INT64 and the write has dates, which share that mode. No one file can then store both as asked, so the mode is `EXCEPTION`: newer values are the same in every mode, and an old one is an error.
A setting of milliseconds follows too, and keeps the digits that INT96 has room for. A file with a colon in its name is now opened without Hadoop's checksum file, and counts.

**Other types.** `StoredTypesTest` compares the two writers' schemas, type by type. We had annotated variants whatever the setting; if it is off, the write is now Spark's. One difference stays: Spark marks a field as required
where the query proves that, and we never do. DuckDB 2.0, pyarrow 27 and Polars 2.2 read such a mixture in either order.

**Still possible.** Two separate programs with different preferences may begin one empty table at once. A result's size is predicted as if it had microseconds.

**Tests.** `StoredTypesTest`, of which six cases failed without the rule; `UniformTableTest`; `TableTimestampsTest`; and `AsInSparkWriteTest.timestampsHaveSparksTypeByDefault`, which was an expected failure.

**Found by** an independent test.
