# The planner counts stored bytes and order

**Decision.** `StreamPlanner` charges a streamed join for repeating a partner at its stored width, and credits it with the bytes that the streamed side's order saves.
Both come from `WidthSampler`, which reads four windows of 2,048 rows on the driver. It runs only if the most favourable answer would change the choice, and stops at the footers unless the columns are stored in under a quarter of their size in memory.

## The problem

A log of 12 million events in visits of 50 has 103 MB. Beside a table of 0.9 MB it was shuffled, into a result of 1,340 MB; streamed it has 179 MB, and DuckDB's has 186. The planner took the partner for 133 bytes a row, which is its width in memory, and took scattering for free.

## Options

| option | |
| --- | --- |
| Use the files' sizes | Not built. They include the columns that are not read, and cannot tell a column of few values, which is short in any order, from one whose neighbours are alike. |
| Encode a sample in the key's order | Not built. A sample of a few windows keeps many rows of each visit, so it is scattered far less than the table would be. |
| **Count the values that repeat within one window only** | Chosen. A value that is in two distant windows will be a short id anywhere. The others cost their compressed size once for each row after a shuffle. This also sees visits that overlap. |

The estimate ignores the key. If the log is clustered by the key itself, both plans give a small result, and the choice matters little.

For the log it gave 102 bytes a row when scattered, of which order saves 91. The two results differ by 97 bytes a row. For the table it gave 5.9 bytes, where the files have 1.8.
Without a sample the costs are those of before, since a stored byte is weighed at twice a byte in memory, and half of those are taken to be stored.

## Measurements

Single runs on eight shared cores of a busy machine, each compared with DuckDB's rows. Any job costs about 20 CPU seconds there.

| rows | 0.4 | now | DuckDB |
| --- | --- | --- | --- |
| 1.2 million | not run | 25 CPU s, 16 MB | 2 CPU s, 17 MB |
| 12 million | 51 CPU s, 1,340 MB (a build with the old choice) | 38 CPU s, 179 MB | 21 CPU s, 186 MB |

Thirteen of the workloads ran once with 0.4 and once with this change, at scale 0.5 with a new seed. Twelve got the same plan, and all the same rows and within 1.2% of the bytes.
`click-spam` was shuffled instead of streamed, at the same size and 49 CPU seconds against 54. The sample can only turn a shuffle into a table, so we put that down to the random seed near the break-even point. The others took 2.8% more CPU time together, from 3% less to 11% more, which such single runs cannot tell from noise.

## Not done

- **The input's order inside a bucket.** With 64 buckets, a visit's 50 rows lie in 35 of them, and with 256 in 46. So by calculation that order would save 30% and 9% of what the shuffle loses, before a bucket is cut into parts.
  A log whose table does not fit in memory is therefore still scattered, as it is by Spark. The cure is to shuffle only keys and addresses, and to write the log where it lies.
- A side that Spark computes is not sampled, nor are the columns that Spark's reader reads. Of more than 32 columns, 32 stand for all.
- A column that ascends loses two or three bytes a row in a shuffle, which is not counted.
