# Narrow rows that were streamed for nothing, and gathering from the table

**Decision.** `StreamPlanner` charges a [streamed join](streamed-join.md) for the keys that it repeats in padded rows, if the best shuffle would have routed those rows.
`TableGatherer` takes a chunk's layout once for rows that lie together, and fetches scattered ones with a short loop first.

## The planner

The results of `composite` and `attribution` were 34% and 16% larger than in `4dc6c761`. Both had come to be streamed. Most of their left rows have no partner, and a key has two to four of them.
A shuffle pads those side by side, so the writer stores the key once, and the key is much of so narrow a row. The planner counted only repeated partners.

These are single cold runs with eight threads on seven busy cores. Times of equal runs differ by more than these do.

| | streamed: MB; user CPU seconds | shuffled | MB in `4dc6c761` |
| --- | --- | --- | --- |
| `composite` 1 | 887; 56.9 | 661; 54.1 | 659 |
| `attribution` 0.74 | 313; 42.6 | 271; 42.3 | 268 |

Both are now shuffled. `shoppers`, `labels`, `enrichment` and `bid-requests` keep their plans. Where keys first would pad the rows in the mappers, nothing is charged, since that does not bring them together either.

- *We first charged the keys of matched rows.* That left `attribution` as it was, since its window lets few rows match, and the partner's bytes already include the key.
- *We then charged only the streamed side.* `attribution` built its large side instead, whose padding is in the files' order too.

## The gatherer

This is one warm thread, which gathers 4,096 rows at a time from a table of 3.7 or 7.4 million. A row has a text of 40 bytes and some numbers, of which a third have nulls.
The cells are nanoseconds a row, from three pairs of processes that ran at the same time on a busy machine. The first two columns show the path for one chunk, and the others the prefetching. Both have null flags without a branch.

| numbers | in order: before | after | at random: before | after |
| --- | --- | --- | --- | --- |
| 3 | 55, 44, 38 | 57, 32, 34 | 438, 149, 198 | 437, 147, 186 |
| 11 | 92, 71, 62 | 48, 53, 54 | 339, 425, 289 | 286, 367, 272 |
| 30 | 135, 163, 137 | 81, 94, 83 | 382, 780, 484 | 326, 506, 329 |

Gathering was 5 to 12% of the tasks' time on the streamed logs, so a whole job gains a few percent at most.
A chunk also sums its rows' sizes in the loop that stores them. Two streams had taken 0.5 of the 28 s of `shoppers`, because the optimising compiler is kept from that package.
