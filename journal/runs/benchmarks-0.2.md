# On one machine: the new data path against 0.1 and the peers

## The latest run

Commit `3c60a2e1`, on 2027-01-05, on two machines of 32 idle cores, with new seeds. Each figure is a median of whole processes, with its range, and the engines ran in turn.
*0.1* is `d87c592`. `54db7880` is an earlier build with the new data path. Our times include forcing the result to disk, and the peers' do not.

    harness/run bench uniform:15 nightly:15 uniform:0.00005 --engines evenjoin,baseline --baseline CHECKOUT
    harness/run bench uniform:15 uuids:5 small-groups:8 --engines evenjoin,sail,baseline --baseline CHECKOUT
    harness/run bench long-text:5 --engines evenjoin,datafusion

We changed the harness for this run, so that it took two older builds at once and skipped some checks. Every value of every result below was checked, except on `nightly` 15.
There the rows of all nine results were counted, and our last was checked in full, all 11.2 billion rows. Each machine's first job was counted and discarded: they took 14.0 and 21.0 s.

| the first machine | runs | seconds | CPU seconds | result MB | shuffle MB |
| --- | --- | --- | --- | --- | --- |
| **`uniform` 15**, seed 164573 | 4 | **11.7** (11.7-11.8) | 266 (265-267) | 7,929 | 8,590 |
| `54db7880` | 4 | 13.5 (13.2-14.5) | 288 (283-294) | 7,932 | 11,721 |
| 0.1 | 4 | 20.8 (20.7-21.7) | 481 (471-493) | 8,854 | 14,573 |
| **`nightly` 15**, seed 754052 | 3 | **13.0** (12.5-13.1) | 302 (288-303) | 8,008 | 9,592 |
| `54db7880` | 3 | 13.4 (12.8-13.7) | 303 (285-314) | 7,996 | 11,924 |
| 0.1 | 3 | 23.3 (21.7-24.9) | 525 (497-556) | 8,958 | 14,651 |
| **a thousand rows** (`uniform` 0.00005), seed 965473 | 5 | **2.5** (2.4-2.7) | 12 (11-12) | | |
| `54db7880` | 5 | 2.8 (2.7-3.0) | 13 (12-14) | | |
| 0.1 | 5 | 2.6 (2.5-2.9) | 13 (12-14) | | |

Against `54db7880`, `uniform` is faster, and `nightly` is the same within the range.

| the second machine | runs | seconds | CPU seconds | result MB | shuffle MB |
| --- | --- | --- | --- | --- | --- |
| **`uniform` 15**, seed 779028 | 3 | **13.0** (12.7-13.8) | 289 (273-291) | 7,929 | 8,590 |
| Sail | 3 | 21.7 (20.9-22.1) | 618 (598-627) | 14,491 | |
| **`uuids` 5**, seed 76890 | 3 | **9.8** (9.3-9.9) | 201 (194-207) | 3,642 | 6,076 |
| Sail | 3 | 11.2 (10.8-11.3) | 309 (298-312) | 7,830 | |
| 0.1 | 3 | 16.6 (16.5-17.2) | 369 (365-372) | 4,006 | 15,124 |
| **`small-groups` 8**, seed 99046 | 3 | **8.4** (8.3-8.6) | 161 (153-162) | 3,108 | 5,214 |
| Sail | 3 | 10.4 (9.7-10.6) | 283 (261-291) | 6,084 | |
| 0.1 | 3 | 11.1 (10.7-11.4) | 244 (240-255) | 3,159 | 7,704 |
| **`long-text` 5**, seed 840893 | 3 | **11.8** (11.3-18.4) | 250 (240-256) | 9,526 | 131 |
| DataFusion | 3 | 9.7 (9.6-14.7) | 269 (261-428) | 9,512 | |

Only the peer that was the fastest in the earlier run was timed. On `long-text`, the first run of both engines was the slow one, and we do not know why.
The same build took 11% longer for `uniform` 15 on the second machine, so compare only within a table.

| | required | aim | measured |
| --- | --- | --- | --- |
| CPU time of `uniform` 15 and `nightly` 15, against 0.1 | 0.5 | 0.35 | 0.55 and 0.58: missed |
| the same on each new workload | 0.6 | 0.4 | `uuids` 0.55: met. `small-groups` 0.66: missed. The others were not timed again against 0.1. |
| `uniform` 15 against the fastest peer | 2x | 3x | 1.67x: missed |
| every workload on which the fastest peer needs 10 s | 1.3x | 2x | `uniform` 1.67x: met. `uuids` 1.14x and `small-groups` 1.24x: missed. `long-text` is lost, at 0.82x, where the peer needs just under 10 s. |
| the geometric mean of those | 3.5x | 6x | 1.33x for the three, and 1.18x with `long-text`: missed. The skewed workloads, where we lead most, were not timed again against peers. |
| shuffle bytes of `uniform` and `nightly`, against 0.1 | 0.85 | 0.65 | 0.59 and 0.655: met, and the aim on `uniform` |
| a join of a thousand rows | no slower | 2 s | 2.5 s against 2.6: met, but not the aim |
| the result's size, against 0.1 | at most 1.1 | | 0.89 to 0.98: met |

## After the writer made its own matches

Commit `991878aa`, which has [that change](../known-matches.md) and others to the shuffle, on 32 cores of an AMD machine whose host was busy. The peers took 15 to 30% longer there than above, so compare only within the table.
Each figure is the median of three. Every value of our results was checked; to save time, the peers' were not.

    harness/run bench long-text:6 --engines evenjoin,datafusion
    harness/run bench uuids:5 small-groups:8 --engines evenjoin,sail

| | seconds | CPU seconds | result MB | our speed against it |
| --- | --- | --- | --- | --- |
| **`long-text` 6**, seed 993660 | **15.3** (14.9-19.0) | 332 (305-333) | 12,101 | |
| DataFusion | 15.0 (13.7-15.8) | 407 (376-412) | 11,407 | 0.98x, from 0.82x at scale 5 |
| **`uuids` 5**, seed 129334 | **10.4** (10.1-11.5) | 210 (209-230) | 3,587 | |
| Sail | 12.8 (12.6-13.5) | 354 (347-360) | 7,831 | 1.23x, from 1.14x |
| **`small-groups` 8**, seed 212241 | **10.2** (9.4-10.2) | 189 (179-195) | 3,013 | |
| Sail | 12.9 (12.9-13.7) | 347 (344-360) | 6,086 | 1.27x, from 1.24x |

All three still miss 1.3x.

## An earlier run, with more workloads

Commit `0316bf72`, on 2027-01-05, on 32 idle cores. Each figure is of the whole process, and the engines ran in turn. *0.1* is `d87c592`, and *before* is `ca96c7b`,
where the work on the data path began. Our times include forcing the result to disk, and the peers' do not. The peers have [their fastest settings](../peers.md).

    harness/run bench uniform:15 --engines evenjoin,baseline,sail,duckdb --baseline CHECKOUT --peer-limit 1 --repeats 5

To fit into half an hour, we changed the harness for this run: each peer ran once, the older builds' rows were only counted, and the workloads of the
second table ran once or twice. Every value of our results and of the peers' was checked, except on `nightly` 15. There all runs were counted, and our first
was checked but for its heaviest key. A peer was stopped once it was slower than another, and only those named here ran.

### The main workloads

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

### The other workloads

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

### Against the goals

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
