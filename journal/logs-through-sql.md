# The ten logs through Spark SQL

**Decision.** A written join that Spark would broadcast is evenjoin's if its large side is a plain scan of much wide Parquet, whatever its type.
The check of our classes runs beside Spark's own start. The jar still installs no compiler directives.

## The problem

`enrichment` took [15.6 s through SQL](runs/streamed-joins-and-copied-chunks.md#from-spark-sql), of which 7.3 were the statement, and 6.7 s on the command line.

All runs below are single ones at scale 1, in PySpark 4.3 on eight cores that other work overloaded several times. So only CPU seconds are given, which include the compilers. Equal runs differed by a fifth or more.

## Does SQL get the same plan?

| log | the command line | SQL, 6 GB | SQL, the default 1 GB |
| --- | --- | --- | --- |
| `enrichment` | left table | left table | filter |
| `conversions` | left table | | **Spark's broadcast join**; now left table |
| `decoy` | left table | | bits |
| `labels` | right table | | **failed**; now a shuffle |
| `bid-requests` | right table | right table | **failed**; now a shuffle |
| `sparse` | right table | | right table |
| `look-back` | filter | filter | filter |
| `shoppers` | bits | | **failed**; now bits |
| `households` | filter | | filter |
| `click-spam` | filter or none | | none |

The command line's column is from the earlier record, and the empty cells were not run. With 1 GB, `conversions`, `labels` and `bid-requests` now have DuckDB's count and sum of row hashes.
[The failures](bug-new-no-memory-for-the-shuffle-writer.md) have their own entry. With 1 GB, a table has 195 MB and a writer 18,
so the results are larger too: 288 MB for 210 on `enrichment`, and 891 for 722 on `look-back`. SQL uses our reader, nested leaves and our writer with zstd.

## Broadcast joins

The policy took only the outer joins among those that Spark would broadcast, since we believed Spark hard to beat if few rows are kept. That was before keys first.
Spark decodes all 75 columns of `conversions` for the 99.9% of its rows that it then drops.

| large side | CPU seconds with Spark's join | with ours |
| --- | --- | --- |
| `conversions`, 647 MB | 88, as a second statement | 10 as the second, 29 as the first |
| four columns of numbers, 210 MB: all rows kept | 78, 35 | 29, 16 |
| the same: 1% kept | 12.9, 4.6 | 10.5, 5.4 |
| the same: an anti join that keeps 2% | 5.7, 4.2 | 11.8, 6.2 |

The narrow joins ran twice in one session, with equal counts and sums of hashes. There, Spark's join also had Spark's writer.
Narrow selective joins lose, and the policy does not know how many rows are kept. So it asks for 12 columns, 128 MB, and 16 MB for each core. These limits are reasoned, not tuned,
and no cluster was timed. A side with a subquery stays Spark's, because its broadcast may prune partitions. So does [a join under further broadcast joins](check-of-encodings-and-long-scans.md).

## Where the rest goes

A session with 6 GB ran `enrichment`, `look-back` and `bid-requests` in 180 CPU seconds. The compilers took 82, the start and the driver 32, the tasks 60 and the collector 6.
So G1 is a small part, and so are the shuffle's codec and the planning. Of the optimising compiler's time, 31 s went to our kernels, and about as much to Java's library, above all its serialisation.

**The check of our classes** held up the session's constructor, which then spends longer still on initialising MLlib's functions. Now the session's thread does that first, while the check runs.
In two sessions side by side, the constructor took 23.2 s with 8.0 of waiting, and 17.2 s with none. On idle cores the check takes most of a second; the gain was not timed there.

**Wrong guess.** We expected the launcher's directives for our own classes to help, since they leave the user's code alone. In two sessions side by side they cut those 31 s to 26,
and the tasks' time in unoptimised code from 8.1 to 7.7 s. That is not worth changing a user's JVM for.

## Long values in the shuffle

With `sharedTable=never`, `long-text` at scale 6 took 27 to 46 s. Its 361 to 415 CPU seconds are only 11 to 13 s of 32 cores, and at a 24th of the size the tasks took 19 s, which is no less for each row.
So the cores wait. The likely cause is the disk: local mode does not compress the shuffle, and its 28.8 GB exceed the fifth of that machine's memory which Linux lets be unwritten.
LZ4 cut the small run's shuffle from 1,141 to 833 MB. We had no room to time it at full size, and left the default.

## Mappers that disagree about a pattern

A bucket packs a frame again if its mapper found other [hexadecimal patterns](row-format.md). Unless three quarters of the rows agreed, it used no pattern, and so packed nearly every frame again.
That took 3.6 of the 6.3 CPU seconds of partitioning in a session of `bid-requests`, `shoppers` and `labels`. A majority now suffices.
It then took 1.8 of 3.9 s, though in a session without `shoppers`, which has hardly any text.

## Not done

- Each task's binary has the job's dictionaries, up to 5.8 MB, and Spark warns of that in every stage. A broadcast of their own would be sent once.
