# Damaged and hostile inputs

## The problem

Any input must end in a clear error or the right answer: no hang, no huge allocation, no partial result, and no harm to
other files. A command takes 0.1 to 1 s even in a warm JVM, and our reader 2 ms, so the reader is attacked by itself as well.

| test | inputs | how many |
| --- | --- | --- |
| `HostileFilesTest` | files with flipped, blotted and cut bytes, or forged footers and page headers, to our reader alone | 110,000 |
| `HostileInputsTest` | `verify`, of a packed result with a damaged manifest or file | 4,360 |
| | `join`, with hostile options | 3,580 |
| | `batch`, with hostile lines | 1,060 |
| | the packed reader, as for `verify` | 730 |
| | `join`, with a damaged file; odd names; hostile settings | 184; 84; 80 |
| `HostilePathsTest` | links and names chosen by hand, from reading the code | 7 |

That is 10,078 through the commands, over seeds 1 to 5 and while the fixes went in. They are drawn from short lists, so
some repeat, and most are refused before a row is read. The build runs 3,000 files and 76 other inputs; `-Dseed`, `-Dcases`
and `-Dscale` run more. Every run that showed a flaw was repeated with its seed after the fix, and was clean. The exception is
the commands' first, with seed 1: the cases were then extended, and larger runs with seed 2 took its place.

## What broke

| harm | cause |
| --- | --- |
| lost files | `--overwrite` took any `_name` for a marker, and so deleted a folder that held only `_notes.txt` |
| lost files | Hadoop strikes out `link/..`, so `--out link/../x --overwrite` replaced another folder than the shell means |
| lost files | a link named like a dead job's staging folder led the sweep to move what lay behind it |
| written files | a manifest's condition could hold a second statement, which `verify` had DuckDB run |
| wrong rows | a loop of links in a table gave every row 41 times; a link to nowhere was passed over |
| wrong rows | a footer with a row group too few or too many; a page header that counted too many values; a column's chunk swapped or its type changed; one flipped bit that made an optional column look required |
| wrong rows | the packed reader left out a file whose name was damaged in the manifest |
| memory | a forged page length, up to running out of heap; lengths inside Thrift and inside Hadoop's LZ4 framing |
| exit code 4, "run it again" | long words overflowed the stack in patterns; a deeply nested condition; `raise_error`; a batch file that is not UTF-8; a manifest without `how`; a tiny task memory; `verify` of a path that is not ASCII |

Six of the seven cases chosen by hand were bugs, the worst ones among them. Chance would have found none of those.

## Wrong guesses, and what remains

- `verify` called three joins of damaged files wrong. With fresh statistics it agreed: DuckDB's files have no checksums, so a
  flipped value is a true one, and its join appears to trust the footer's minimum and maximum.
- Of the last 90,000 files, 744 had no checksums and gave other values, which no reader can know. Another 34 had become
  different valid files, which Parquet's own reader reads as we do. We could refuse pages with bytes left over, but some writers pad them.
- 1,379 were declined, and so left to Spark's reader. That reader, and the one that first reads a table's schemas, get only
  the damaged files that go through the commands, where allocation is not measured.
- Not attacked: HDFS, Iceberg tables, nested columns, and a plain result's files.
