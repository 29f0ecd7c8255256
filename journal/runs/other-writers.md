# The main job on other writers' tables

A full outer join of 200,000 and 150,000 rows on a text key, from the command line on four cores. One key had 2,000 and 500 rows, four were hot on one side,
and 50,000 keys were null. The window was `right.ts BETWEEN left.ts AND left.ts + INTERVAL 1 HOUR`, with times on both ends and a microsecond beyond, and 2% nulls.

The other columns held nulls and the extremes of their types: signed and unsigned integers, floats with NaN and both zeros, text, bytes, three widths of decimals,
dates and timestamps from the year 1 to 9999, milliseconds, nanoseconds, lists, structs and maps. Polars' tables had no map, and PyIceberg's no unsigned integers or nanoseconds.
pyarrow's files differed in page version, dictionary and codec. The catalog file had a byte-order mark, Windows line ends and trailing blanks.

Each result was checked twice: by `verify`, and against pairs from a loop in Python, value by value, with floats compared by their bits.

| writer | result's columns | rows without the window | with it | `verify` | comparison |
| --- | --- | --- | --- | --- | --- |
| pyarrow 27 | 52 | 1,404,859 | 385,738 | passed | equal |
| Polars 2.2 | 50 | 1,404,859 | 385,738 | passed | equal |
| PyIceberg 0.12 | 46 | 1,404,859 | 385,738 | passed | equal |
