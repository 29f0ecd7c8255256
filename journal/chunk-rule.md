# How many chunks a hot key is cut into: by load, not by the cube root

**Decision.** A key that is hot on both sides gets as many tiles as an even load needs, eight to a core, and each tile has equal
bytes from both sides. The published rule, the cube root of each side's rows, would ship far more rows in far more tasks.

## The problem

A key that is hot on both sides is cut into a grid, and every chunk is fetched once for each chunk of the other side. So the
number of chunks sets the shuffle volume. The [tree join paper](https://arxiv.org/abs/2209.08475) cuts a side of *n* rows into
*n*^(1/3) chunks, whatever the cluster's size.

## Both rules, measured

The paper's rule is implemented in commit `a95b33a`. That is the paper's first level only; cutting its tiles again would ship
more. Three runs each on `local[8]`. The machine was busy, so the time is the median CPU time of the whole command.

| [workload](../workloads/README.md) | rule | heaviest key's grid | tiles | rows shipped | CPU | result |
| --- | --- | --- | --- | --- | --- | --- |
| `nightly`, scale 1 | by load | 13 x 4 | 61 | 26.3 M | 70 s | 589 MB |
| | cube root | 35 x 24 | 1,589 | 27.9 M | 95 s | 601 MB |
| `three-percent`, scale 0.1 | by load | 13 x 5 | 65 | 3.06 M | 48 s | 104 MB |
| | cube root | 40 x 27 | 1,080 | 4.87 M | 59 s | 103 MB |

At this size the extra rows are few, and the cost is that of many small tiles. But the extra rows grow with the table. A
simulation runs the real planner on counts alone, for one key on 3% of 40 billion and of 12 billion rows. The load ratio is the
busiest worker's load over the average.

| rule | workers | hot tiles | rows shipped, as a multiple of both tables | load ratio |
| --- | --- | --- | --- | --- |
| by load | 400 | 3,224 | 2.41 | 1.11 |
| by load | 1,000 | 8,036 | 3.24 | 1.12 |
| cube root | any | 756,856 | 24.8 | |

The last line is arithmetic (1,063 x 712 chunks). Under that rule the simulation had finished no case after six minutes, against
four seconds for each of the others.

## Why we do not need the cube root

The cube root keeps the fan-out small for the one task that cuts a key. Here there is no such task: thousands of map tasks cut the
key while they read it. Where their shuffle blocks are too coarse, a further round with a fan-out of 64 does what the paper's tree
does.
