# Verifying on hundreds of workers

**The problem.** On 400 workers `verify` took 373 s, twice the join, with several attempts at its shuffle. Reading the code showed
two cases that could not have finished in reasonable time: a packed result's chunks were all copied to the driver, and under a window the
60 million rows a side of one key all went to one worker.

The figures are single runs on six one-core workers with 5 million rows a side each, on one machine that others kept busy. Sums of
task time and bytes can be compared; wall times only roughly. On 400 it later took 77 s, and 51 to 70 s with the reference kept.

## Where the time went

`nightly`, 3.0 billion result rows:

| | before | after | how |
| --- | --- | --- | --- |
| grouping the inputs | 71 s of tasks | 53 s | One partitioned `COPY` for a file, not one for each slice. At 500 slices, 1.5 s a file instead of 4.7. |
| shuffled | 1,616 MB | 848 MB | Sums of 64 bits, not 128, and zstd. |
| joining the slices | 49 s | 20 s | Those, and slices of 8 million rows, not 4; which also halves the blocks. |
| reading the result | 206 s | 190 s | A task now runs where its file lies; that should matter more on a real network. |
| wall time | 61 s | 49 s | With `--references`, a second result of the same join took 37 s. |

**Reading the result is most of it, and we could not make it cheaper.** Of 53 ns a row, a query that only decodes and aggregates every column
takes 31. Hashing each column by itself, so that DuckDB may hash a dictionary instead of its rows, saved 4 ns; unsigned arithmetic cost
36 more. Reading the pages' runs ourselves would be far faster, and [is still not worth its price](verify.md#what-it-costs).

## Failing workers

| option | why not, or why |
| --- | --- |
| The engine's own placement (not built) | It needs each task's load, and the check would share more with what it checks. |
| A shuffle in two levels through HDFS (not built) | No task would depend on one machine, but each byte would cross the network four times. |
| Ending an executor that is cut off (not built) | Its successor starts on the same machine with a clean record, and is preferred for the files there. |
| **Spark's placement, kept off those workers** | `Sideline` withholds their offers, ends their tasks and drops their blocks. Speculation catches the rest. |

The reference and the reading now run at once, the reference first, so a shuffle that waits for lost blocks to be made again leaves
nobody idle. If Spark gives a job up, finished tasks stay finished. `generate` runs the same way.

| during the shuffle, one worker | before | after |
| --- | --- | --- |
| answers the driver, but serves no blocks | 84 s | 60 s |
| freezes for good | not run | 133 s, then 90 s |

The 133 s were our mistake: we thought that dropping a worker's blocks would free those who wait for them. It does not, and each
waited 30 s twice. It is now 10 s twice, and still the largest cost of a frozen worker.

## A window over a giant key

Under a window of 1 s, 60 million rows a side make 42 billion pairs, so they must be spread.

| option | why not, or why |
| --- | --- |
| A grid of tiles, for any condition (not built) | It needs a pass to find the key, and a further round to learn which rows matched in no tile. |
| **Cells of the time axis as one more key** | No key has to be found, and a left row meets all its partners in one place. But it must read the condition. |

So the reference now recognises one shape of condition, by a pattern of its own; see `Window`. DuckDB still tests the whole condition.
A mistake in the cells could only drop pairs, and would go unnoticed only if the engine dropped the very same.

One slice at that density, 8.4 million rows that make 92 million:

| intervals to a cell | 8 | 4 | 2 | 1 |
| --- | --- | --- | --- | --- |
| rows as they arrive | 33 s | 27 s | 22 s | 18 s |
| sorted by time first | 12 s | | 12 s | 13 s |

We had blamed the number of pairs tested, but sorting showed that it was mostly the cache. So cells are wide, which copies the fewest rows, and
a slice is sorted by cell. A left join of that density on the six workers, 654 million rows, verified in 53 s; unsorted, in 84 s.

## What is left

- A full join under a window, and any other condition, still send each key to one worker.
- `--references` knows a file by its name, size and time, and trusts its folder. That is why it must be asked for.
- `Sideline` uses two fields of Spark's scheduler that are not public. It was tried by hand, as above, and has no test.
- `generate` gives slices to whoever is free, so a fast machine holds more first copies.
