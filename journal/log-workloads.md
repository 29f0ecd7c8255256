# Workloads shaped like ad logs, and the first times on them

**Problem.** Our lead of 1.7x was earned on our own narrow tables, with more clicks than impressions. Real logs have 30 to 75 columns, URLs, user agents and
nested values, and most impressions have no click.

**Decision.** [Nine logs](../workloads/README.md#logs) join the workloads, and `harness/run logs` times them. Before any work on speed, we are **0.69 times** as fast as
the fastest of DuckDB, Sail and Polars at 3 to 4 GB, and 0.20 times at worst.

## The tables

All data is synthetic. The distributions, and many columns, are our own invention. The rest of the columns follow:

- iPinYou's logs, and Avazu's shares of hot keys and of clicks;
- the lists of columns, in public code that loads them, of Campaign Manager's Data Transfer, Xandr's standard feed, and the data sets of Avazu, TalkingData, Taobao and Criteo;
- the object model of the OpenRTB 2.6 specification.

Three choices shaped the scripts.

- **Each table numbers its own rows.** The older scripts draw both tables from one range, so the right one cannot be the larger. `enrichment` needs that.
- **The macros are in one file.** Nine copies of 30 lines would drift apart. The price is a fourth placeholder for whoever runs a script by hand.
- **Results grow about linearly.** A giant key's share falls with the root of the scale, and the number of other hot keys rises with it. So one script serves at 3 GB and on a cluster.

The first `look-back` stored 118 and 87 bytes a row, where the target has about 150 and 110. Longer auction ids, tokens in URLs and finer prices made that 151 and 109.
Generating scale 1 takes 34 to 57 CPU seconds, and 140 for `households`, which has gzip. The nine add about 30 s to the tests.

## Counting the bytes read

| counter | what went wrong |
| --- | --- |
| the tasks' input metrics, from the event log | On `labels` 1 they gave 1,675 MB, where Hadoop counted 1,855 and the kernel about 1,870. |
| Hadoop's count for local files, which Spark's console sink prints | It gave 0.65 of the input on `bid-requests`, which reads all of it. We suspect the vectored reads of Parquet's own reader, but did not check. |
| the kernel's `rchar`, less all that was written besides the result | It gave 1.66 there, and 0.97 to 1.0 for the peers. But it gave 0.03 on `conversions` 40, so some temporary bytes are not read back by a system call. We did not trace which. |

The harness reports the larger of the last two. The kernel's count includes the JVM's start, so it means nothing on tiny inputs. The sink is on in our timed runs, and its cost was not measured.

## Method

A virtual machine of 32 AMD EPYC cores and 128 GB ran nothing else, though its host had other tenants. Most of its memory was touched once beforehand.
The engine is that of `fdc64edd`. Each time is a whole cold process, from the page cache to zstd Parquet. Ours includes forcing the result to disk, and the peers' does not.
The peers have [their usual settings](peers.md), which were not tuned again for these tables. A peer was stopped at 1.3 times the fastest peer's time so far, shown as >, and not run again.
Every run that finished had the right answer.

## 3 to 4 GB

    harness/run logs --seed 4801 --tables T --runs R --peer-limit 1.3 --timeout 200 --repeats 1    # three times

| scale 5, seconds | result rows | ours | DuckDB | Sail | Polars | result, GB: ours; DuckDB's |
| --- | --- | --- | --- | --- | --- | --- |
| `look-back` | 37,287,781 | 17.2, 16.2, 14.6 | 16.7, 15.3, 14.4 | 13.5, 11.2, 11.1 | 13.2, 14.8, 12.1 | 3.7; 5.9 |
| `conversions` | 24,671 | 9.6, 11.7, 9.6 | 3.9, 2.5, 2.2 | 2.1, 1.9, 1.5 | >3 | 0.007; 0.007 |
| `enrichment` | 6,006,568 | 13.5, 11.0, 9.9 | 5.5, 5.1, 4.6 | 5.6, 5.5, 4.6 | 5.2, 4.8, 4.4 | 1.3; 1.3 |
| `bid-requests` | 8,500,000 | 30.4, 30.2, 26.5 | 11.9, 11.7, 9.4 | 10.4, 10.3, 8.0 | 11.0, 10.2, 8.7 | 2.6; 2.4 |
| `shoppers` | 95,754,264 | 16.5, 15.8, 13.6 | 16.4, 15.3, 13.0 | 14.3, 14.2, 13.5 | 15.9, 15.4, 14.4 | 4.1; 3.6 |
| `households` | 154,775,351 | 13.0, 13.1, 13.3 | 36.4, 24.6, 26.6 | 34.8, 27.3, 29.8 | 30.7, 24.8, 25.2 | 3.9; 8.9 |
| `click-spam` | 193,061,887 | 13.7, 11.5, 11.9 | 44.7, 42.7, 42.3 | >59 | 38.6, 34.9, 32.7 | 3.8; 19.5 |
| `labels` | 25,000,000 | 11.0, 10.9, 10.3 | 8.5, 7.5, 7.6 | 9.9, 8.4, 8.1 | 7.9, 7.0, 6.5 | 2.9; 2.8 |
| `sparse` | 100,019,886 | 10.0, 8.6, 8.6 | 7.3, 5.9, 6.1 | 6.0, 4.8, 4.8 | 6.8, 6.0, 5.9 | 3.5; 3.4 |

[A later record](runs/keys-first-and-wide-rows.md#the-earlier-figures) has the ratios, bytes and CPU times. The cores waited for the host for 380 CPU seconds in the first round, 100 in the second and 3 in the third,
which may be why most times fall. The bytes read of `bid-requests` are the kernel's count in one more run, with seed 4802, which took 27.5 s. `conversions` took 9.5 s beside it.

## Larger

One run each, with seed 4802, on another such machine. The bytes read are by the kernel's count alone, so they may be too low.

| seconds | input, GB | result rows | ours | DuckDB | Sail | Polars | our bytes read over the input's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `look-back` 13 | 9.2 | 98,080,122 | 37.9 | 35.3 | 28.7 | 31.7 | 1.30 |
| `enrichment` 30 | 22.4 | 36,039,356 | 41.1 | 18.6 | 22.5 | 39.9 | 1.33 |
| `labels` 22 | 14.5 | 110,000,000 | 27.5 | 24.6 | >31 | 23.5 | 1.51 |
| `conversions` 40 | 27.2 | 194,903 | 58.5 | 5.2 | 14.8 | 5.6 | unknown |
| `shoppers` 11 | 7.1 | 210,653,481 | 24.7 | 26.2 | 28.7 | 30.1 | 1.30 |

`--size large` aims at 30 s for the fastest peer. After these runs we raised `labels` to 28 and `shoppers` to 12. `click-spam` is there at scale 5. The scales of `households`,
`bid-requests` and `sparse` are extrapolated and were not run. The machine had about 80 GB of disk for the input, our shuffle and the result, which caps `enrichment`, `bid-requests` and `conversions`.

## What it shows

- **Our start is not the gap.** At six times the size, `enrichment` goes from 0.44x to 0.45x.
- **The selective join gets worse with size,** from 0.20x to 0.09x. We shuffle more than the whole input to keep 0.08% of its rows.
- **Nested rows are shuffled at 6.5 times their stored size,** and flat ones at 1 to 2 times.
- **We lead where keys multiply rows,** as on the narrow tables. There our result is also a fifth to a half of DuckDB's.
- **DuckDB alone is too easy a peer.** We expected it to be the fastest on most logs. At 3 to 4 GB, Sail or Polars beat it on all nine.
