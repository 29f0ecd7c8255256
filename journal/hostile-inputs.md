# Fuzzing with damaged and hostile inputs

**Decision.** Any input must end in a clear error or in the right answer: no hang, no huge allocation, no partial result, and no
harm to other files. We test that by fuzzing the commands and, far more often, the Parquet reader alone, and by attacks on paths
that are written by hand.

## What was tried

A command takes 0.1 to 1 s even in a warm JVM, and our reader takes 2 ms. That is why the reader is also fuzzed by itself.

| target | inputs | how many |
| --- | --- | --- |
| our Parquet reader alone | files with flipped, overwritten or truncated bytes, or with forged footers and page headers | 110,000 |
| `verify` | a packed result with a damaged manifest or file | 4,360 |
| `join` | hostile options | 3,580 |
| `batch` | hostile lines | 1,060 |
| the reader of packed results | as for `verify` | 730 |
| `join` | a damaged file; odd names; hostile settings | 184; 84; 80 |
| paths | links and names chosen by hand, from reading the code | 7 |

That is 10,078 inputs through the commands, over five seeds, while the fixes went in. They are drawn from short lists, so some
repeat, and most are refused before a row is read. The build runs 3,000 files and 76 other inputs; `-Dseed`, `-Dcases` and
`-Dscale` run more.

Every run that showed a flaw was repeated with its seed after the fix, and was clean. The one exception is the first run through
the commands. The cases were extended after it, and larger runs with another seed took its place.

## What broke

| harm | cause |
| --- | --- |
| lost files | `--overwrite` took any `_name` for a marker file, and so deleted a folder that held only `_notes.txt`. |
| lost files | Hadoop removes `link/..` from a path, so `--out link/../x --overwrite` replaced another folder than the shell means. |
| lost files | A link named like a dead job's staging directory led the clean-up to move the link's target. |
| written files | A manifest's condition could hold a second SQL statement, which `verify` made DuckDB run. |
| wrong rows | A loop of links in a table gave every row 41 times. A dangling link was skipped silently. |
| wrong rows | A footer with a row group too few or too many; a page header that counted too many values; a column chunk swapped, or its type changed; one flipped bit that made an optional column look required. |
| wrong rows | The reader of packed results left out a file whose name was damaged in the manifest. |
| memory | A forged page length, up to running out of heap; forged lengths inside Thrift and inside Hadoop's LZ4 framing. |
| exit code 4, which wrongly says "run it again" | Long words that overflowed the stack in regular expressions; a deeply nested condition; `raise_error`; a batch file that is not UTF-8; a manifest without `how`; a tiny task memory; `verify` of a path that is not ASCII. |

Six of the seven cases chosen by hand were bugs, and they included the worst ones. Random inputs would have found none of those.

## Wrong guesses, and what remains

- `verify` called three joins of damaged files wrong, and agreed with them once the files' statistics were computed again.
  DuckDB's files have no checksums, so a flipped value counts as a true one, and DuckDB's join appears to trust the footer's
  minimum and maximum.
- Of the last 90,000 files, 744 had no checksums and gave other values, which no reader can detect. Another 34 had become
  different valid files, which Parquet's own reader reads as we do. We could refuse pages with bytes left over, but some writers
  pad their pages.
- Our reader declined 1,379 files, and so left them to Spark's reader. That reader, and the code that first reads a table's
  schemas, get only the damaged files that go through the commands, where allocation is not measured.
- [A later audit](runs/audits-0.2.md#differential-queries-and-hostile-files) damaged other writers' files, nested columns too. It found a hang on Spark 3.5, and two files that only other readers refused. All three are mended.
- Not attacked: HDFS, Iceberg tables, and the files of a result that is not packed.

## Valid files that were called corrupt

62 files from pyarrow, fastparquet, Polars and DuckDB, in their codecs and encodings, showed two faults. Seven have Brotli, which
Spark lacks, and were already told so.

| file | why it failed | now |
| --- | --- | --- |
| fastparquet's LZ4 | it writes bare blocks under the name that Hadoop uses for framed ones | read: the first four bytes tell the two apart |
| unsigned 64-bit numbers in `BYTE_STREAM_SPLIT` | they were left to Spark's reader, which lacks that pair | read by ours |
| either, in a column that only Spark reads: nested, or of nanoseconds | the same | `UNREADABLE_COLUMN`, with the reason |
