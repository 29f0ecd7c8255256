# Verifying a result on hundreds of workers

**Decision.** `verify --on-workers` runs DuckDB inside plain Spark tasks, and shares no planning or placement with the join. The
inputs are grouped, shuffled by key into slices, and joined slice by slice. A giant key under a time window is spread by cells of
the time axis.

**Since 0.1.** Keeping tasks off failing workers, which `verify` did by itself, is the job of [the plugin](resilience-plugin.md).
The code now calls a slice a partition, and a cell a bin.

## The problem

On 400 workers, [`verify`](verify.md) took 373 s, twice as long as the join, with several attempts at its shuffle. Reading the
code showed two cases that could not have finished in reasonable time. All chunks of a packed result were copied to the driver.
And under a time window, the 60 million rows a side of one key all went to one worker.

The figures below are single runs on six one-core workers with 5 million rows a side each, on one busy machine. Sums of task time
and bytes can be compared, and wall times only roughly. On 400 workers, `verify` later took 77 s, and 51 to 70 s when the
reference fingerprint had been kept from an earlier run (`--references`).

## Where the time went

The [`nightly`](../workloads/README.md) workload, with 3.0 billion result rows. A *slice* is a shuffle partition of the inputs'
groups.

| | before | after | how |
| --- | --- | --- | --- |
| grouping the inputs | 71 s of tasks | 53 s | One partitioned `COPY` for each file, not one for each slice. At 500 slices, a file takes 1.5 s instead of 4.7. |
| shuffled | 1,616 MB | 848 MB | Sums of 64 bits, not 128, and zstd. |
| joining the slices | 49 s | 20 s | Those changes, and slices of 8 million rows instead of 4, which also halves the shuffle blocks. |
| reading the result | 206 s | 190 s | A task now runs where its file lies. That should matter more on a real network. |
| wall time | 61 s | 49 s | With `--references`, a second result of the same join took 37 s. |

**Reading the result is most of the cost, and we could not make it cheaper.** Of 53 ns a row, a query that only decodes and
aggregates every column takes 31. Hashing each column by itself, so that DuckDB may hash a dictionary instead of its rows, saved
4 ns. Unsigned arithmetic cost 36 more. Reading the runs in the pages ourselves would be far faster, but [would make the check
less independent](verify.md#what-it-costs).

## Failing workers

| option | why not, or why |
| --- | --- |
| The join's own placement (not built) | It needs each task's load, and the check would share more code with what it checks. |
| A shuffle in two levels through HDFS (not built) | No task would depend on one machine, but each byte would cross the network four times. |
| Ending an executor that has broken links (not built) | Its replacement starts on the same machine with a clean record, and is preferred for the files there. |
| **Spark's placement, kept off the excluded workers** | Chosen. We withheld their resource offers, killed their tasks and dropped their shuffle blocks. Speculation catches the rest. |

The reference join and the reading of the result now run at the same time, with the reference first. So no core is idle while a
shuffle waits for lost blocks to be computed again. If Spark gives up a job, its finished tasks stay finished. `generate` runs in
the same way.

| during the shuffle, one worker | before | after |
| --- | --- | --- |
| answers the driver, but serves no blocks | 84 s | 60 s |
| freezes for good | not run | 133 s at first, then 90 s |

The 133 s were our mistake. We thought that dropping a worker's shuffle blocks would release the tasks that wait for them. It does
not, and each waited 30 s twice. We made that 10 s twice, and it was still the largest cost of a frozen worker.

## A time window over a giant key

Under a window of 1 s, 60 million rows a side make 42 billion pairs, so they must be spread over the workers.

| option | why not, or why |
| --- | --- |
| A grid of tiles, for any condition (not built) | It needs a pass to find the key, and a further round to learn which rows matched in no tile. |
| **Cut the time axis into cells, and use the cell as one more key** | Chosen. No key has to be found, and a left row meets all its partners in one place. But it must parse the condition. |

So the reference join now recognises one shape of condition, by a pattern of its own. DuckDB still tests the whole condition. A
mistake in the cells could only drop pairs, and would go unnoticed only if the join dropped the very same pairs.

We timed one slice at that density, with 8.4 million rows that make 92 million:

| a cell's width, in windows | 8 | 4 | 2 | 1 |
| --- | --- | --- | --- | --- |
| rows as they arrive | 33 s | 27 s | 22 s | 18 s |
| sorted by time first | 12 s | | 12 s | 13 s |

We had blamed the number of pairs tested, but sorting showed that the cost was mostly cache misses. So cells are wide, which
copies the fewest rows, and a slice is sorted by cell. On the six workers, a left join of that density with 654 million rows was
verified in 53 s, against 84 s unsorted.

### A window that is written as a difference

DuckDB makes no inequality join of `l.t - r.t <= x`, and the pattern did not know it, so every pair of a giant key was tested on one worker. `TimeWindow` now turns such a condition into bounds, which give
the bins and stand beside the condition. On a key of 150,000 x 45,000 rows, on four busy cores, a window took 9 s where it had not finished in 100 s. An as-of join with such a tolerance took 44 s and not 82, which is
what the same tolerance takes as an inequality (39 s). That rest is one task, which sorts all 6.5 million rows.

## What is left

- A full join under a window, and any other condition, still send each key to one worker.
- `--references` identifies a file by its name, size and time, and trusts the folder in which the references are kept. That is why
  it is not the default.
- `generate` gives slices to whichever worker is free, so a fast machine holds more of the first replicas.
