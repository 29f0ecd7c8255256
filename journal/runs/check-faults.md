# A check of the job's start, local blocks, the second round and early fetching

f02f8e69 ran on one busy machine, whose trial cluster had three workers of two cores. Results were compared by their count and a sum of their rows' hashes. Times were not compared with 0.4.0.
**No row was wrong, lost or doubled, and no job hung.** The highest load ratio was 1.70.

| subject | cases | outcome |
| --- | --- | --- |
| 2,100 files, and one outside the sample that has other columns, types, calendar or writer, or is encrypted, damaged, empty or huge | 25 such tables and a plain one, embedded with `footersOnWorkers=always`; five again on HDFS | the rows, types or error of an embedded 0.4.0 |
| such a table's file is replaced or deleted during the job | 2 | `INPUT_CHANGED` |
| the same table in tasks of 100 rows | 1 | the rows of 0.4.0 |
| local blocks in a cluster folder of 0.4.0: flipped bits, cut, grown and deleted files and checksums; a killed data node; a store emptied during `route 1` | 3 | DuckDB's rows; the copies were restored after the first |
| all three copies are damaged | 1 | `TOO_FEW_MACHINES`, which names the file but does not say that it is damaged |
| an executor is paused as `route 2` starts | 2 | DuckDB's rows, up to 19 s later |
| a killed driver's job is run again | 2 | DuckDB's rows. It resumed its own version's work, and started over after 0.4.0, whose results have an older revision. |
| early fetching: executors killed or paused in `route 1` and `join 1`, with waves, compression and encryption; damaged copies; SIGTERM | 6 | DuckDB's rows, or `INTERRUPTED` |
| early fetching in a batch of five joins, of which two fail | 1 | No thread or copy was left while the executors still ran. |
| `faults run --seed 58213 --workers 3 --scenarios MINORITY,FULL_DISK,BROKEN_LINKS,STRAGGLER,SECOND_ROUND`, with early fetching, encryption and `sharedTable=never` | 9 episodes, 20 jobs | All 17 promises were kept. |

## Found

- **Early copies ignored `localDiskBytes`.** Under a quota of 100 MB, an executor's folder reached 113 MB, where the job takes 60 MB without copies. A job with a quota now fetches nothing early.
- **`EarlyFetchTest.theJoinReadsMoreFromItsOwnDisksAndLeavesNoCopy` is unsteady, and is not mended.** In five pairs of its joins, the local kB were 161, 132, 131, 143 and 121 with copies, and 121 to 124 without. So that small join reads few of its copies.
  We guessed that the mappers end before the homes first ask the driver, but mappers that slept for a second did not widen the gap.
- The changelog did not say that the work of 0.4.0 is not resumed.

`CommitWitness` was only read. No disk was nearly full without being full, and only one episode cut links.
