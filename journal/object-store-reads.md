# Reading and writing on an object store

**Decision.** With `spark.evenjoin.wholeChunks`, a reader announces the column chunks that it will need, and `ChunkPrefetcher` fetches them whole, several at once.
A table's write only tries to tidy up. Parquet's vectored reads stay off for Spark's own scans.

## The problem

Our reader asked for at most 1 MiB at a time, and for 8 KiB after a skipped page. On S3 each of those is a request, and they went one after another.
A write to a table deleted a marker and listed its folder, and failed after the whole join if the store refused either.

## Reads

A window is as many row groups as fit in a quarter of a task's memory, and at most 160 MiB. Chunks within 2 MiB of each other share a request, and a request has at most 32 MiB.
A larger row group is read in steps. S3A gets one vectored read, and the status that we have just checked, which also saves a HEAD. Other clients get positioned reads from a pool of threads.
Tasks prefer whole row groups, since two that share one both fetch all of it.

The log `labels` (660 MB in 7 files, from DuckDB) lay on MinIO, behind a proxy that waits 30 ms and refuses a tenth of the requests with 503. Spark 4.3 had four cores and S3A's classic stream, and wrote to a local disk.
The machine was shared, so the times are rough. All runs gave the same count and checksum.

| | GET | HEAD | MB | on the store | on a local disk |
| --- | --- | --- | --- | --- | --- |
| Spark, with vectored reads | 84 | 14 | 660 | 50.2 s | 44.2 s |
| `wholeChunks=off` | 2,284 | 67 | 901 | 76.2 s | |
| `wholeChunks=auto` | 416, 410 | 66, 67 | 991 | 17.5, 14.8 s | 5.5, 5.1 s |

**Both goals were missed on this log;** [the later changes](#fewer-requests) meet the first. We sent 4.9 times Spark's requests, and wanted twice. We kept two fifths of our lead, and wanted four fifths.
By the proxy's log, most of the GETs come before the routing. They are small, and we take them for those of `PageSizes`, which looks at the dictionary page of each of 26 columns of text in every row group, because DuckDB's footers give no sizes.
The profile also takes a request for the key of each row group. And each task of each stage asks again for a file's status and footer.

On two files of numbers, each one row group, at 30 ms and without throttling, we send 26 GETs and take 4.1 to 7.4 s. Before, that was 1,287 GETs. Spark without vectored reads sends 31, and takes 12.9 to 16.4 s.

| option | why not |
| --- | --- |
| Fetch the next window while this one is decoded | It halves the window or doubles the memory. Not built; it is the next thing to try for time. |
| Open by length, without a HEAD | A file that may change must be pinned to its etag. |

Hadoop 3.3 has no vectored reads, and its stream serves one positioned read at a time. So on Spark 3.5, S3A's requests are large, but not concurrent.

## Fewer requests

The store was now a mock on loopback, with the same delay and refusals. Of our 529 answered requests on `labels`, nearly half were for dictionary pages, and over a quarter opened files again.
The gains below are read from the store's log of the runs before and after; the changes were not run one by one.

| change | requests saved | cost |
| --- | --- | --- |
| A JVM keeps each file's status and footer for one scan (`OpenedObjects`), and the first read of a footer takes 256 KiB | 65 HEADs and about 85 GETs | At most 32 MiB. Each executor still opens each of its files once, so a large cluster gains less. |
| It also remembers that a file has pages of version 1 | about 20 | |
| Dictionary pages share a request across gaps of up to 4 MiB, the narrowest first, and up to 32 MiB of gaps | about 200 | 1,333 MB are fetched in place of 1,088. |
| Reads are served from those gaps, and the sampled lists are announced | none here; 109 on `bid-requests` | |

A kept status makes S3A send the first etag, so the store refuses a replaced file, and the task then reports `INPUT_CHANGED`. We saw that on MinIO with both of S3A's streams. Where a site has turned that check off, and with any other client, each task still checks the version itself.

| all requests, with the refused ones | Spark | before | now |
| --- | --- | --- | --- |
| `labels` | 97 to 102 | 575 to 597 | 162 to 176 |
| `labels`, with S3A's analytics stream | 145 | | 227, 264 |
| `enrichment` | 93 | | 265, 272 |
| `bid-requests` | 86 | | 398 |

So `labels` is within twice Spark's requests, and the other two logs are not. Their row groups have about 16 MB, and Spark takes each in one or two requests. We take one for the dictionary pages, one for the profile's keys, one for the streamed join's keys, and two for the copy.

**The goal for the time is still missed.** `labels` takes 8.9 to 12.0 s on the store, where it took 17.2 to 21.2, and 3.4 to 5.4 s on a local disk. Spark took 40 s and 38 s in its best runs, so we keep between a third and two thirds of the lead.
All of that was on busy cores; on busier ones, later runs took 20 to 24 s. The client waits for about half a second after each refusal, and a task does nothing while it fetches. Fetching the next window ahead is still the next thing to try.

| option | why not |
| --- | --- |
| Look at the dictionary pages of only some row groups, or trust a short mean length | One long value in one row group can [break the load bound](bug-r09-one-scan-task-has-most-of-a-side.md), and no footer rules it out. |
| Fetch 256 KiB beyond each dictionary page | It saved 38 of 349 GETs on `bid-requests` and one on `labels`, for more bytes. We had wrongly taken the sampling of dictionaries there for `PageSizes`. |
| Send a slow request a second time | A store that throttles has asked for fewer. |

## Requests that waited for one another

This section replaces the sizes and the vectored reads [above](#reads). The store was MinIO, behind a proxy that waits 30 ms and refuses a tenth of the requests.
Spark 4.3 with S3A's classic stream, the proxy and MinIO shared three cores of a busy machine. The logs had scale 1 and seed 5207, and the result went to a local disk.

| answered requests before the changes | `enrichment` | `bid-requests` |
| --- | --- | --- |
| Spark's listing and schema (HEAD, LIST, GET) | 18 | 18 |
| versions, statuses and footers (HEAD, LIST, GET) | 20 | 20 |
| page sizes, sampled dictionaries and the profile's keys (GET) | 154 | 193 |
| `build` (GET) | 10 | 11 |
| `route 1` (GET) | 52 | 105 |

**Our wrong guess was that a vectored read sends its ranges at once.** By the proxy's log, Hadoop 3.5's classic stream mostly sent one after another, so each refusal held up all that followed. We did not find out why.

| change | gain |
| --- | --- |
| Each request has a stream of its own, opened with the pinned status, which takes no request. It needs no vectored reads. | Run by itself, once: the profile fell from 6.7 to 3.3 s on `enrichment`, and from 4.7 to 2.1 s on `bid-requests`. |
| A window has half of the budget, and the next is fetched while it is read. | Not measured by itself. |
| Early and late columns share requests, if the scan's previous window needed both. | By the log, about 20 requests on `enrichment`. |
| Dictionaries are sampled in the file's order, and not column by column. `PageSizes` no longer fetches nested columns, which it cannot measure. | By the log, about 85 requests on `bid-requests`. |
| `PageSizes` runs on several stretches of a file at once, and the copy announces all its row groups. | Not measured by themselves. |
| Gaps of up to 8 MiB are bridged, in place of 4. With its share of refusals, a request costs about 80 ms, in which we assume that a connection carries 7 MB. | Run by itself, once: 252 requests became 201 on `enrichment`, for 16% more bytes; 159 became 150 on `labels`; no change on `bid-requests`. We chose it after seeing gaps of under 5 MB in `enrichment`. |

The old and the new jar ran in turn, three times, and Spark once. The new jar's rows had Spark's count and checksum in the run that compared them. Requests include the refused ones.

| | `labels` | `enrichment` | `bid-requests` |
| --- | --- | --- | --- |
| Spark's requests | 116 | 104 | 97 |
| ours before | 183, 187, 176 | 285, 277, 289 | 408, 393, 391 |
| ours now | 148, 145, 145 | 182, 175, 173 | 240, 236, 239 |
| MB: Spark; before; now | 629; 1,265; 1,310 | 715; 1,395; 1,692 | 638; 1,831; 1,592 |
| seconds before | 14.5, 14.2, 11.2 | 17.8, 14.1, 17.3 | 22.9, 22.4, 18.7 |
| seconds now | 12.4, 12.5, 12.8 | 12.7, 12.0, 10.6 | 12.1, 12.7, 16.7 |
| ours on a local disk: a first run; the old jar's second | 9.1 to 13.5, in a cold JVM; 4.1 | 6.2 to 7.6; 4.1 | 7.5 to 8.9; 5.1 |
| Spark's seconds: local; store | 66; 57 | 32; 27 | 72; 82 |

**We now send 1.3, 1.7 and 2.5 times Spark's requests, so `bid-requests` still misses that goal. All three miss the goal for the time:** taking Spark's two times as equal, we keep a third to three fifths of the lead.
Spark's own listing takes 1 to 3 s of ours, and each stage ends with its unluckiest request. On `bid-requests`, the copy and the reader of the decoded columns each fetch most of every row group.

With S3A's analytics stream, the default of Hadoop 3.5, we keep the vectored reads. There `enrichment` took 292 and 228 requests, and Spark 159.

With the result on the store too, through Hadoop's own committer, `enrichment` took 491 requests and 28 s, and Spark 1,221 and 90 s. Each ran once, with a cold client.
Our commit on `labels` was a chain of about 50 requests and 5 s, in large part S3A's checks around its renames and deletes. We left it: its order is what fences other jobs.

On two executors, the proxy also cut 95 answers short, and an executor was killed in each of two joins. Both had Spark's count and checksum. A file that was replaced during a third gave `INPUT_CHANGED`, and no result.

| option | why not |
| --- | --- |
| Always fetch early and late columns together | A join whose partners lie in a few windows would fetch the whole table. |
| Keep fetched chunks in the JVM for later stages | It helps only while they fit in memory, and the same executor gets the split again. |
| Let the copy and the reader share what they fetch | Not built. It is the next thing to try for `bid-requests`. |
| Measure the pages and read the profile's keys in one pass | Not built. It would save up to one request for each row group. |

## What Spark's scans lose without vectored reads

The jar [turns them off](bug-new-sparks-reader-and-sliced-pages.md). These are Spark's scans of the log's left side, on the same store.

| columns | on | off |
| --- | --- | --- |
| all 40 | 10.6, 9.1 s; 27, 28 GETs | 9.5, 8.6 s; 83, 82 GETs |
| 6 | 4.2, 5.3 s; 121, 123 GETs | 3.4, 6.3 s; 114, 122 GETs |

A full scan sends three times the GETs, and no difference in time shows through the noise. Loopback does not limit a connection's bandwidth as S3 does, so the real cost may be higher.
Parquet's setting knows no paths. To narrow it we would have to change the options of each of Spark's scans, and know for each file system whether it returns slices. We left it.

## Writes

- No snapshot lists a losing attempt's file, so a refused listing or delete is now a warning in the log. A role that may not delete leaves one empty marker for each job.
- S3 answers 403 for an absent object if the role may not list. So a new file is not checked for absence, and the probe of the store asks for the job's marker.
- With Iceberg's hashed prefixes, a job has 64 folders, each with its own hash. A prefix for each file would match Iceberg exactly, but no listing could then find the files of losing attempts.
