# Joins in which most rows have no partner

**Decision.** A selective read picks the rows of a whole row group first, and then reads one column after another. Scan tasks that route few of their bytes are larger, which lets the
profile of a much larger side leave out row groups. Rows with further pairs keep their keys. **`conversions` is still at 0.6 of DuckDB's speed at 13 GB.**

## The problem

On 32 cores, `conversions` 40 took 12.0 s against DuckDB's 5.8, and `sparse` read 3.4 times its input.

All runs below are cold processes on 8 cores of a machine with a load of 27 to 46, without the archive of evenjoin's own classes. Equal runs differed by up to a third.
`conversions` has 400,000 left rows and 120 million right rows in 13 GB: the files of 15 million rows, each linked eight times. `sparse` and `decoy` are at scale 3.

## The floor

DuckDB writes one page for a column chunk, and each row group of `conversions` keeps about 100 rows. So every page must be decompressed. A row group has 1.6 million Snappy
elements at 7 to 8 ns, which makes 11 to 13 CPU seconds, and copying the bytes from the page cache takes 2. Our tasks took 45 to 49 CPU seconds before, and 33 to 39 after.
DuckDB takes 40 to 43 in all. The start, the driver and the compiler add about 27, and 3 s pass before the first stage. That is the gap that remains.

## The result

| seconds, in turn | before | after | DuckDB |
| --- | --- | --- | --- |
| `conversions` | 10.8, 10.0, 10.5 | 8.9, 8.8, 8.8 | 5.4, 5.3, 5.1 |
| `sparse` | 8.4, 8.3, 8.8 | 7.2, 7.5, 7.3 | 9.2, 9.2, 9.3 |
| `decoy` | 11.2, 11.5, 11.4 | 12.8, 12.6, 12.5 | 16.1, 15.6, 15.5 |

These runs came before the limit of six tasks a core, which is described below. `verify` confirmed a result of each workload on this page, also before that limit.
With it, under a higher load, `conversions` took 13.1, 12.3 and 14.4 s before and 12.4, 9.3 and 11.0 after, and was verified again.

## Each change by itself

| change | CPU seconds, before and after |
| --- | --- |
| The profile of a side with 8 times the other's rows and bytes has no limit on a task's bytes. That limit is for Spark's sorter, and left tasks of five row groups, which were all read. | the stage: `conversions` 7.2 to 3.1, `sparse` 7.6 and 10.0 to 2.6 |
| A streamed side that keeps under a quarter has tasks up to four times as large. Each task tries encodings for its own file. | ending the files of `conversions`: 2.9 to 1.9 |
| `Selection` and `ScatteredRows` | `route 1` of `conversions`: 36.5 to 30.6 and 32.2 |
| `FurtherPairs` keeps the tested columns. | reading those rows of `sparse` again: 7.8 to 2.9, together with the line above |
| Thrift reads single bytes without a lock or a copy. | `ByteArrayInputStream.read` took 1.2 on `conversions`. The gain was within the noise. |

`sparse` now reads 4.2 GB in place of 6.3, by Spark's count. Its other columns are still read twice.

As a test on other data, pyarrow wrote the right table of `enrichment` 4 again, with small pages. With a left table that matches 0.1% of it, `route 1` went from 9.2 and 9.9 CPU seconds
to 7.1 and 7.7. At 5% it went from 16.8 and 12.8 to 14.0 and 12.4, which may be noise.

## What failed, and wrong guesses

- **A Snappy decoder in Java,** on the branch `selective-java-snappy`. The native library spends a quarter of its time in `memmove`, so we expected a loop without calls or branches to halve it.
  A row group took 17.7 ms against 13.2. With the next element's position computed from the tag, and not looked up, it took 12.1 against 11.4. We take the limit to be the chain from one tag to the next.
- **Prefetching** the lengths of plain values and the headers of runs, on the branch `selective-prefetch`. Skipping and decoding took 6.6 and 6.9 s against 5.5 and 9.6.
  Reading a column while its page is in the cache brought that to 2.4.
- **Larger tasks at any count.** `decoy` got 16 tasks in place of 24, and lost a tenth, since its partners lie together. Tasks now grow only while six are left for each core.
  Three pairs of runs then still gave 10.1, 11.2 and 12.9 s before and 11.1, 13.5 and 13.5 after, under a changing load. Two more gave 13.0 and 13.5 against 13.3 and 13.5.
  Run at the same time on the same cores, the builds took 22.1 and 22.4 s against 22.4 and 22.7, with equal CPU time.
- **The first version of `ScatteredRows` seemed to halve the bytes read.** Spark's count was updated only with a batch of lead columns, and so lacked each task's last row group.

## Not done

- Two sides of similar size are sampled as before. A thinner sample of both would blur the estimate of partners, which chooses the plan. A filtered side is still read whole.
- Looking into every dictionary for long values takes 2.3 CPU seconds on `conversions` and on `decoy`. [The load bound needs it](before-the-first-row.md).
- `decoy` gains nothing. Most of its time goes into building the table and writing.
