# Predicting a result's size

**Decision.** A result is predicted by joining and writing samples of the real rows, with the real kernel and writer. A random
sample says how many pairs pass; dense samples around passing pairs say what a pair costs. A join is refused only on a lower bound
that holds whatever size its tiles turn out to have, never on the estimate.

**The problem.** 0.1 predicted 363 MB for `right.t <= left.t` on a key of 200,000 x 100,000 rows; the join had written 4.9 GB after 19 s
and went on. It took every pair to pass, which is too high, and sized them as tiles, which is a hundred times too low: pairs under a
condition are listed one by one. It also took a row outside the products to cost what it did in its table, whatever `--select` left of it.

## How

| question | way | why not otherwise |
| --- | --- | --- |
| Light keys | All rows of a few keys, chosen by hash, joined and written | It needs no model of padding, conditions or columns. |
| Which heavy keys | Up to 32, by their rows and by their pairs | By pairs alone, a giant key under a narrow window hides the keys that make the result. |
| Pairs that pass | All pairs of two random samples, doubled from 2,048 rows while few pass | A task's first rows, which 0.1 took, are no sample of a table in time order. |
| Rows without a partner | The Chao-Lin estimator, from the rows that found one or two | In a thin sample most rows seem to have none. Counting exactly needs another scan with probes. |
| Bytes of a pair | A second scan takes all rows around a passing pair, as many as a tile has | A thinner sample shortens every run and window, and the cost follows those. |

Only the first way in each row was built; the others were rejected by argument. The price is that `explain` scans both tables once
or twice, where it read little but the keys: on `nightly` 0.1, 10 to 21 s in place of 9 to 16, on a very busy machine.

## Predicted over real

`nightly` 0.1 through the command line, on 4 cores. The bytes of the three joins under a condition were predicted before the two
changes to the sample that "What failed" describes.

| join | real rows | real bytes | rows | bytes | 0.1: rows | 0.1: bytes |
| --- | --- | --- | --- | --- | --- | --- |
| full | 56.3 M | 59.7 MB | 1.00 | 1.01 | 1.00 | 0.95 |
| `--packed` | 55.3 M | 37.3 MB | 1.00 | 1.03 | 1.00 | 1.50 |
| `--select` of the key alone | 55.3 M | 3.1 MB | 1.00 | 1.00 | 1.00 | 18.27 |
| one inequality | 27.6 M | 61.8 MB | 0.99 | 0.94 | 2.00 | 0.91 |
| left, a window of 10 minutes | 2.3 M | 35.6 MB | 0.99 | 0.94 | 24.01 | 1.58 |
| anti, `cost > bid` | 1.0 M | 16.3 MB | 1.01 | 0.96 | 0.88 | 1.11 |

The predictor's test prints the next table. Key 0 is one key for all rows; *wide* is 1 KB; *least* is what a refusal would rest on.

| join | key | times | values | condition | real rows | real bytes | rows | bytes | least rows | least bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| inner | `0` | in order | 32 B |  | 1.80e+07 | 1.10e+06 | 1.00 | 0.99 | 1.00 | 0.11 |
| inner | `0` | in order | 32 B | `r.t <= l.t` | 1.35e+07 | 2.78e+06 | 0.97 | 1.42 | 0.55 | 0.33 |
| inner | `0` | scattered | 32 B | `r.t <= l.t` | 9.04e+06 | 5.07e+06 | 0.97 | 0.53 | 0.52 | 0.10 |
| inner | `0` | in order | constant | `r.t <= l.t` | 1.35e+07 | 3.81e+05 | 0.97 | 1.42 | 0.55 | 0.25 |
| inner | `0` | in order | 32 B | `l.t BETWEEN r.t AND r.t + 10` | 5.50e+05 | 1.96e+06 | 1.00 | 0.99 | 0.22 | 0.10 |
| full | `0` | scattered | 32 B | `l.t BETWEEN r.t AND r.t + 100` | 5.05e+06 | 6.90e+06 | 1.00 | 0.93 | 0.05 | 0.02 |
| inner | `0` | scattered | 32 B | `(l.t + r.t) % 7 = 0` | 2.57e+06 | 2.48e+06 | 0.97 | 0.97 | 0.39 | 0.19 |
| left | `0` | in order | 32 B | `abs(l.t - r.t) <= 5` | 6.00e+04 | 5.70e+05 | 0.99 | 0.48 | 0.75 | 0.13 |
| inner | `0` | scattered | wide | `r.t <= l.t` | 1.03e+06 | 1.33e+07 | 1.00 | 0.67 | 1.00 | 0.24 |
| semi | `0` | scattered | 32 B | `r.t <= l.t - 50000` | 5.01e+04 | 9.08e+05 | 1.07 | 1.17 | 0.00 | 0.00 |
| anti | `0` | scattered | 32 B | `l.t BETWEEN r.t AND r.t + 1` | 3.69e+04 | 6.98e+05 | 1.05 | 1.09 | 0.00 | 0.00 |
| full | `nullif(id % 90000, id % 7)` | in order | 32 B |  | 2.30e+05 | 5.76e+06 | 1.00 | 0.94 | 0.87 | 0.00 |
| left | `id % 500` | scattered | 32 B | `r.t <= l.t` | 1.99e+07 | 1.33e+07 | 1.00 | 1.08 | 0.06 | 0.02 |
| inner | `id % 3000` | scattered | 32 B |  | 6.67e+06 | 7.32e+06 | 0.99 | 1.03 | 0.91 | 0.00 |
| left | `int(1 / (id % 9973 + 1) * 1e5)` | scattered | 32 B | `abs(l.t - r.t) < 5000` | 1.60e+07 | 4.32e+07 | 1.02 | 1.00 | 0.40 | 0.15 |
| left | `0` | in order | 32 B | `l.t % 10 = 0` | 1.81e+06 | 4.78e+05 | 1.00 | 0.96 | 1.00 | 0.08 |

With `-Devenjoin.scale=10` (three shapes at a half or a third of that), before heavy tiles were spread over several tasks:

| join | key | times | values | condition | real rows | real bytes | rows | bytes | least rows | least bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| inner | `0` | in order | 32 B | `r.t <= l.t` | 1.35e+09 | 3.05e+09 | 1.02 | 1.77 | 0.58 | 0.02 |
| inner | `0` | scattered | 32 B | `r.t <= l.t` | 9.13e+08 | 1.62e+09 | 0.99 | 2.01 | 0.54 | 0.05 |
| inner | `0` | in order | constant | `r.t <= l.t` | 1.35e+09 | 2.05e+07 | 1.02 | 0.93 | 0.58 | 0.22 |
| inner | `0` | in order | 32 B | `l.t BETWEEN r.t AND r.t + 10` | 5.50e+06 | 1.89e+07 | 1.00 | 1.02 | 0.00 | 0.00 |
| full | `0` | scattered | 32 B | `l.t BETWEEN r.t AND r.t + 100` | 5.05e+07 | 1.66e+08 | 1.02 | 0.80 | 0.02 | 0.00 |
| inner | `0` | scattered | 32 B | `(l.t + r.t) % 7 = 0` | 2.57e+08 | 2.50e+09 | 1.02 | 1.01 | 0.41 | 0.03 |
| left | `0` | in order | 32 B | `abs(l.t - r.t) <= 5` | 3.00e+05 | 1.39e+06 | 0.98 | 0.98 | 0.17 | 0.02 |
| inner | `0` | scattered | wide | `r.t <= l.t` | 1.00e+08 | 2.26e+09 | 1.03 | 1.35 | 0.56 | 0.03 |
| semi | `0` | scattered | 32 B | `r.t <= l.t - 50000` | 9.50e+05 | 1.77e+07 | 1.04 | 1.13 | 0.00 | 0.00 |
| anti | `0` | scattered | 32 B | `l.t BETWEEN r.t AND r.t + 1` | 3.69e+05 | 7.11e+06 | 1.32 | 1.39 | 0.00 | 0.00 |
| full | `nullif(id % 90000, id % 7)` | in order | 32 B |  | 2.22e+07 | 6.37e+07 | 1.00 | 0.96 | 0.14 | 0.00 |
| left | `id % 500` | scattered | 32 B | `r.t <= l.t` | 5.00e+08 | 3.46e+08 | 0.99 | 0.72 | 0.06 | 0.01 |
| inner | `id % 3000` | scattered | 32 B |  | 6.67e+08 | 7.40e+07 | 1.02 | 1.01 | 0.89 | 0.44 |
| left | `int(1 / (id % 9973 + 1) * 1e5)` | scattered | 32 B | `abs(l.t - r.t) < 5000` | 4.88e+07 | 3.07e+08 | 1.01 | 0.99 | 0.08 | 0.02 |
| left | `0` | in order | 32 B | `l.t % 10 = 0` | 1.80e+08 | 1.01e+07 | 1.00 | 0.72 | 1.00 | 0.09 |
| inner | `0` | in order | 32 B |  | 1.80e+09 | 3.27e+07 | 1.00 | 0.79 | 1.00 | 0.24 |

The join that began this, 200,000 x 100,000 rows with scattered times, really has 9.96 billion rows in 48.5 GB. The first version
predicted 1.07 times the rows and 3.9 times the bytes; the final one was not run on it.

## What failed

- **The cost of a listed pair has a cliff.** A tile repeats the rows of one side. While those fit in the writer's first megabyte,
  it sees the repeats and uses a dictionary; beyond that it may write each in full. The first version wrote one sample tile of the
  planned size, in the table's order. At scale 10 it predicted 2.8, 3.0, 5.2 and, for wide rows, 20 times the real bytes under a
  band. A band's tiles come from halving and may be half as long as planned, and a cut by range brings their rows roughly in
  order. A sample's rows are now ordered as its sub-partitions would be, and the estimate is the geometric mean of the whole
  sample and its middle half.
- **So the lower bound is weak on purpose.** It takes the cheapest of sample tiles down to 1/64 of the planned side, because a
  join that fits must never be refused, and tiles may be cut smaller than was foreseen. A conditional join is thus refused for its
  bytes only if it is from 3 to over 50 times too large. In between, `explain` warns, and `join` runs until the disk is full. Its
  rows are bounded within a factor of two where many pairs pass, and hardly at all under a narrow window.

## When a join pays for it

Without a condition, as before: only if the profile puts it near the limit. Under a condition the profile knows nothing, and a
giant key under a narrow window is an ordinary job. So the check waits for the routing, after which the plan has estimated the
window's pairs, and predicts only if those could be too many. No row has been written by then.

**Not predicted.** A partitioned result is sized as if its stored columns went into one folder. `explain` has no partitions, so
that serves only the lower bound; it was not compared with real results.
