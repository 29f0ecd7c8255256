# A log that defeats the shortcuts for logs

**Decision.** [`decoy`](../workloads/decoy.sql) tests what a shortcut costs where it does not pay, and whether it stays right. Its data was designed from the list of
planned shortcuts, without reading their code. Its first six hours look selective, unique, sorted and compressible, and the rest is none of these.

The column names follow Snowplow's `atomic` schema 1-0-0 in `snowplow/iglu-central`, and the ad impression and ad click events of its JavaScript tracker.
`visible_share`, `consent` and the shape of `contexts` are additions. The data is synthetic.

## The traps

The figures are from DuckDB queries on the rows and on `parquet_metadata`, at scale 1 and seed 4871; the compression ratios are from PyArrow, in blocks of 64 KB.
The tables have 1.5 M and 2.25 M rows, in 320 and 382 MB. A pair of figures is for the left and the right table. The "first files" are those named `era1`.

| design | what it sees | what is there |
| --- | --- | --- |
| Keys first, by a filter | In the first files, 3.5% and 2.0% of the rows have a partner. A fair sample says 18% and 14%. | Those rows hold nearly all of the long text. It and the key are 89% and 85% of the files' bytes, so dropping the other rows saves little reading. |
| Keys first, by shuffled hashes | Keys have 22 bytes. | Later keys have 67, and the key column is 21% and 27% of the bytes. 1.17 M right rows without a partner differ from a left key in one byte in the middle, so a hash of a key's ends passes them. |
| Decoding only kept rows | Most rows are dropped or padded. | Of the runs of 1,000 rows, all 1,495 on the left and 2,241 of 2,243 on the right have a match. |
| Skipping by statistics | The first files are sorted by key and by time, and the right table goes on for 12 hours after the left. | None of the 48 row groups can be excluded by key or by time. In 40, wrong clocks stretch the time over 18 years. 1.6% of the rows in the groups after the left's end match. |
| Ignoring outliers of time | 2% of the later clocks are wrong by up to ten years. | 4,968 pairs lie outside the day. 1,545 pairs lie exactly on the window's end. |
| Dictionaries kept as ids | Dictionaries have a few values. | No `zone_id` is in more than 3 of 11 and 5 of 14 files. In 13 stretches of a row group's size, `page_referrer` has 8 values for 5,000 rows, and then over 1 MB of them. The last files have dictionaries of 5.7 MB for the key and 20 MB for text. One column is plain in some chunks and encoded in others. |
| LZ4 on text | `page_urlquery` shrinks to 4.6%. | Later it grows to 100.4%, while zstd gets 75%. A kept left row has 863 bytes of it on average, and 504 KB at most. |
| Copying column chunks | The first right files have no duplicate key, and no key came exactly twice in a sample of 2,235 rows. | All 21 left row groups have rows with several partners: at least 4, and 250 in the median. 10,754 right keys have two rows, never in one row group. |
| Nested columns as leaves | Each list has one element, and nothing is null. | On the left, 112,278 lists are null, 112,973 are empty, 90,374 start with a null, and 72,187 start with an empty map. `[[]]`, `[NULL]` and `[[NULL]]` each occur over 57,000 times. Null structs and structs of nulls are equally common. The longest list has 5,000 elements. |
| One hash table for each executor | The first files predict 45,000 kept right rows, with 4 MB of long text. | There are 313,000, with 235 MB. One key has 47,974 right rows within 58 minutes, and one left row. |
| Sampling for hot keys | 20 of the 21 left row groups have no hot key that matches. | One key has 3,001 x 303 rows within three minutes, and makes 903,301 of the 1,216,187 pairs. The most frequent left keys are null and the empty string, which match nothing. |

## What failed

- DuckDB chooses one encoding for a whole chunk, so no generated chunk falls back from a dictionary to plain pages halfway. Only the values overflow, in whoever builds a dictionary as it goes.
  To test a reader on such chunks, or on page indexes, rewrite the files with another writer.
- The stuck player first took every right row of its burst, which left 58 runs of left rows without a match. It now leaves the video rows alone.
- Later rows without a token first kept the early filler text, so LZ4 still got 77%. They are now empty.

## One profile

One cold join at scale 1 ran under `harness/profile cpu`, on 8 cores of a very busy machine with a heap of 5 GB. `verify` confirmed its 2,452,500 rows.

| phase | CPU seconds |
| --- | ---: |
| compiler | 16.8 |
| start, driver, other | 11.4 |
| collector | 8.4 |
| encode | 6.8 |
| Spark's reader | 6.3 |
| shuffle write | 3.2 |
| route, pack | 3.1 |
| partition | 2.9 |
| the nine others | 12.4 |
| **all** | 71.5 |

The job took three rounds: the key that is hot in both tables was joined only in the third. The report counted 7.6 GB scanned and received, for 0.7 GB of files.
