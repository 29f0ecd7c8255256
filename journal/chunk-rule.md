# The chunk rule: by load, not by the cube root

**The problem.** A key that is hot in both is cut into a grid, and every chunk is fetched once for each chunk of the other
side. The paper cuts a side of *n* rows into *n*^(1/3) chunks, whatever the cluster. Ours asks how many tiles the load
needs, eight to a core, and makes them square in bytes.

**Both were run.** The paper's rule is the commit "Try the paper's rule: cut each side of a key hot in both into the cube
root of its rows". It is the paper's first level only; cutting its tiles again would ship more. On `local[8]`, three runs
each, on a busy machine, so the time is the median CPU time of the whole command:

| | rule | heaviest key's grid | tiles | rows shipped | CPU | result |
| --- | --- | --- | --- | --- | --- | --- |
| nightly, scale 1 | ours | 13 x 4 | 61 | 26.3 M | 70 s | 589 MB |
| | cube root | 35 x 24 | 1,589 | 27.9 M | 95 s | 601 MB |
| three-percent, scale 0.1 | ours | 13 x 5 | 65 | 3.06 M | 48 s | 104 MB |
| | cube root | 40 x 27 | 1,080 | 4.87 M | 59 s | 103 MB |

At this size the extra rows are few, and the cost is that of many small tiles. The rows grow with the table. For 3% of 40
billion and of 12 billion rows, `FullScaleTest` runs the real planner on counts alone:

| rule | workers | hot tiles | rows shipped, times both tables | load ratio |
| --- | --- | --- | --- | --- |
| ours | 400 | 3,224 | 2.41 | 1.11 |
| ours | 1,000 | 8,036 | 3.24 | 1.12 |
| cube root | any | 756,856 | 24.8 | |

The last line is arithmetic (1,063 x 712 chunks): under that rule the test had finished no case after six minutes,
against four seconds for each of these.

**Chosen: by load.** What the cube root buys is a small fan-out for the one task that cuts a key. Here the mappers cut it
while they read, thousands of them, so there is no such task; and where parcels are too coarse, a further round with a
fan-out of 64 is the tree.
