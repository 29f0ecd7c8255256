# On one machine: the new data path against 0.1 and the peers

Commit `0316bf72`, on 2027-01-05, on 32 idle cores. Each figure is of the whole process, and the engines ran in turn. *0.1* is `d87c592`, and *before* is `ca96c7b`,
where the work on the data path began. Our times include forcing the result to disk, and the peers' do not. The peers have [their fastest settings](../peers.md).

    harness/run bench uniform:15 --engines evenjoin,baseline,sail,duckdb --baseline CHECKOUT --peer-limit 1 --repeats 5

To fit into half an hour, we changed the harness for this run: each peer ran once, the older builds' rows were only counted, and the workloads of the
second table ran once or twice. Every value of our results and of the peers' was checked, except on `nightly` 15. There all runs were counted, and our first
was checked but for its heaviest key. A peer was stopped once it was slower than another, and only those named here ran.

## The main workloads

| | runs | seconds | CPU seconds | result MB | shuffle MB |
| --- | --- | --- | --- | --- | --- |
| **`uniform` 15**, seed 757169 | 5 | **14.0** (13.6-25.9) | 303 (297-319) | 7,935 | 11,720 |
| 0.1 | 5 | 20.9 (20.3-21.9) | 487 (481-501) | 8,855 | 14,574 |
| before | 3 | 24.5 (22.3-31.7) | 510 (497-539) | 8,855 | 14,588 |
| Sail | 1 | 21.8 | 623 | 14,491 | |
| DuckDB | 1 | over 22 | | | |
| **`nightly` 15**, seed 984286 | 5 | **15.0** (13.8-16.6) | 313 (312-332) | 7,996 | 11,923 |
| 0.1 | 5 | 22.9 (22.0-23.9) | 533 (520-545) | 8,963 | 14,653 |
| before | 3 | 26.3 (25.7-27.6) | 548 (540-555) | 8,967 | 14,670 |
| **a thousand rows** (`uniform` 0.00005) | 3 | 2.8 (2.7-2.9) | 13 | | |
| 0.1 | 3 | 2.5 (2.4-2.7) | 12 | | |

Our 25.9 s was the first run on the machine. Its CPU time was like the others', and we do not know what it waited for.

## The other workloads

These are single runs, but for our two on `long-text`. Our CPU time and bytes are given as parts of 0.1's.

| workload and scale | seed | ours, s | 0.1, s | CPU | result | shuffle | the fastest peer, s | our speed against it | slower peers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `long-text` 4 | 422511 | 13.8, 14.7 | 32.1 | 0.64 | 1.01 | 0.01 | DataFusion 8.3 | **0.59** | DuckDB 8.7 |
| `uuids` 3 | 28995 | 8.5 | 11.2 | 0.63 | 0.91 | 0.57 | Sail 7.0 | **0.83** | DuckDB |
| `small-groups` 8 | 5036 | 9.5 | 11.8 | 0.69 | 0.99 | 0.89 | Sail 11.3 | 1.19 | DuckDB |
| `day-window` 2 | 73616 | 7.5 | 8.4 | 0.74 | 1.03 | 0.79 | Polars 9.5 | 1.27 | |
| `zipf-both` 1 | 137023 | 5.6 | 5.6 | 0.89 | 0.80 | 0.80 | Polars 14.8 | 2.64 | Sail |
| `grocery` | | 5.1 | 5.1 | 0.88 | 0.95 | 0.98 | Polars 20.3 | 3.98 | |
| `nightly` 1 | 351055 | 5.4 | | | | | DuckDB 16.8 | 3.10 | Polars 17.9 |
| `composite` 8 | 152340 | 11.4 | | | | | DuckDB 51.2 | 4.50 | Sail, over 70 |

In an earlier run, all four other peers were slower than Polars on `grocery` and on `day-window` 1. The remaining workloads were not timed.

## Against the goals

| | required | measured |
| --- | --- | --- |
| CPU time of `uniform` 15 and `nightly` 15, against 0.1 | 0.5 | 0.62 and 0.59: missed |
| the same on each new workload | 0.6 | 0.63 to 0.89: missed |
| `uniform` 15 against the fastest peer | 2x | 1.56x: missed |
| every workload on which the fastest peer needs 10 s | 1.3x | five of six; `small-groups` has 1.19x. On three more the peer needed less, and we had 0.59x to 1.27x |
| the geometric mean of those six | 3.5x | 2.5x: missed. Of all nine, 1.8x |
| shuffle bytes of `uniform` and `nightly`, against 0.1 | 0.85 | 0.80 and 0.81: met |
| a join of a thousand rows | no slower | 0.3 s slower: missed |
| the result's size, against 0.1 | at most 1.1 | 0.80 to 1.03: met |

**Long text is still lost.** The [broadcast join](../broadcast-join.md) removed its shuffle, and the join is 2.25 times as fast as in 0.1. But it takes 282 CPU seconds
to DuckDB's 185 and DataFusion's 222, and our cores were idle for about 5 of its 14 s. Starting Spark explains about half of that. We suspect that the rest is
forcing 7.6 GB to disk, since every result of that size took 14 to 15 s, but we did not measure it. [It was not](../idle-cores.md).

At these scales, starting up is about half of our time on `zipf-both` and `grocery`, so their CPU ratios say little about the cost of a row.
