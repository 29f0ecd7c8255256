# Conditions on hot keys

**Decision.** A condition should cost what its output costs. Rectangles in which all pairs pass become tiles, an as-of join tries its nearest blocks first, and the kernel makes one pass for each further window.

All figures are CPU seconds of the command line, in single runs on eight cores of a busy machine. About 20 s of each are the start. Those of 0.4 come from an earlier series, on the same kind of machine.

| | 0.4 | now, at a tenth of the size | now | DuckDB |
| --- | --- | --- | --- | --- |
| `a_id <> b_id`, 100 M pairs of wide rows | 1,193 MB | 20.7 s, 18 MB | 29.5 s, 98 MB; 67 MB without the condition | 29.2 s and 37 MB at a tenth |
| as-of under `<>`, 16 M rows a side | 3.3 times the plain one | 28.9 s | 54.3 s; plain 56.0 | 1.8 s at a tenth, without the condition |
| the same, planned for 64 cores | not done after 433 s | | 99.4 s; plain 93.1 | |
| a box, 8 M points | 346 s | 35.1 s | 64.3 s; one window 47.2 | 9.9 s, by hand on cells |
| an `OR` of two equalities, 1 M rows | a tenth not done after 241 s | 25.4 s | 82.2 s, and 56.8 after the last change below | 2.0 s, by hand as a union |
| an `OR` of two far windows, 0.1 M rows | 113 s, five rounds | | 31.0 s, one round; one window 22.9 | |

## Rectangles

Any condition made the kernel list its pairs, and a listed pair of wide rows takes 12 bytes where one in a tile takes 0.7. If a quarter of 128 sampled pairs pass, a key is now tested in blocks of up to 4,096 x 4,096 into a matrix of bits.

Fixed squares would not do: with one failing pair in each row, every large square has one. But a rectangle's rows need not be adjacent. So `Rectangles` takes the rows without a gap, then the columns without one, and halves the rest. Sorting the
rows by their bits first makes `country <> country` and `t < t` work too. A rectangle must have 48 pairs for each of its rows and columns. That number comes from the two costs above, and was not tuned.

The forecast's lower bound had assumed that a sample's pairs are as cheap as any. Under a band, a tile far from the edge is a whole product, and cheaper than the sample. So where the sample has a rectangle, the bound is that of a product.

## The nearest blocks first

Under a filter no right row is known to match, so each tile fetched the key's whole past. Only the last option was built.

| option | |
| --- | --- |
| A tile fetches further blocks until all its rows have partners | One row without a partner makes its tile read everything, and no plan would foresee that load. |
| A tile with such a row emits nothing, and runs again with all blocks | Under `right.price > left.price` nearly every tile has one. |
| **A tile defers just those rows** | The next round routes them, with the right side, to the reduction that there already was. Which rows they are follows from the values alone, so a mapper finds the same again. |

- **Our first version was not done after 150 s when planned for 64 cores.** The driver listed each tile's whole past in order to cut it off. A tile now inherits two blocks that stand for all it lacks.
- **We first took `right.price > left.price` for a filter.** It is the band's second bound, so it still took six rounds. A second bound now gets a horizon too, if that saves a task's input. That took 1.6 M rows from 47 s and six rounds to 31 s and three.
- A row without any partner still tests all the rows of its key, one call of the filter at a time.

## Boxes and branches

Both are one mechanism: further windows, within one of which every passing pair lies. An equality is a window on a hash. The condition stays the filter, so a pass only drops the pairs that lie in an earlier *window*, and never has to evaluate a branch, with its nulls and errors, by itself.
Making a box's second cell a part of the key would need a constant width, and would double the rows. Cutting the sorted rows into strips inside the kernel needs neither.

The kernel alone missed the goal of twice one window: the box took 2.01 times as long, and the far windows 2.78.

| cause | cure |
| --- | --- |
| The candidate pairs set off a forecast of the result's size, with seven stages. | A profile estimates which part the windows keep. |
| Tiles of a wide band were limited by their rows, and so looked too coarse in five rounds. | With alternatives they may be as large as a product's. |
| Every row's window was searched for three times. | A sample of them decides whether to make passes. |

Together these gave 1.36 and 1.53. They were not measured apart. In a profile of the `OR` at 1 M rows, the tiles' estimates of their output tested random pairs for about a quarter of the time. They now go through the passes sooner.

## Ordinary windows

CPU seconds, alternately with 0.4. The newer build also has other changes, which were not measured apart.

| | 0.4 | now |
| --- | --- | --- |
| `attribution` 0.3 | 32.3, 32.2 | 35.0, 32.8 |
| `look-back` 0.3 | 35.8, 37.1 | 37.0, 39.6 |
| `day-window` 0.5 | 39.7, 40.1 | 42.7, 44.8 |

**So they are 2 to 12% slower.** In a profile of `day-window`, the matrix of bits has 39 of 929 samples, and its result is no smaller. A window should need a higher share of passing pairs, and the forecast's bound must then follow.

## What is left

- These still test every pair: a difference of decimals against a column, a difference of floats, an overlap written with `greatest` and `least`, and `startswith`.
- **An `OR` without a band is still a grid,** so each row is copied to about the square root of the number of tiles: eight on 8 cores, and 90 on a thousand. A shuffle for each branch would be linear, and its padding would need the matches of all.
- An as-of join uses no alternatives, and a join uses only one `OR` or one second window.

## A horizon for a few left rows

`AttributionTest` joins ten left rows to 300,000 under a filter that seldom passes, and expects at most three rounds. It once took four: one tried the nearest blocks, and only the next reduced the right side.
A key with no more left rows than the margin, 1,024 by default, now gets no horizon. The case then passed 15 times of 15.
