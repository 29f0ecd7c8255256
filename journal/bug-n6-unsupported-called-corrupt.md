# N6: unsupported files were called corrupt, and the command line read only Parquet

**Problem.** `JobFailures.ofReading` took every unknown failure for damage. A healthy CSV, JSON or ORC file, or Parquet with a newer logical type, gave `CORRUPT_INPUT` and "Restore the file".

## Telling unsupported from damaged

| case | how it shows | error |
| --- | --- | --- |
| another format | The file does not start with the magic bytes. A truncated one does, and zeros count as damage. | `UNSUPPORTED_FORMAT` |
| a newer type | Thrift parses the footer, but parquet-java cannot convert one field alone. | `UNREADABLE_COLUMN`, with the column |
| a newer codec or encoding | Thrift drops the unknown enum value, and misses that required field in an otherwise whole structure. | `UNREADABLE_COLUMN` |

A flipped bit in just such a field looks the same, and is reported as unknown. A file with a newer type is refused even if the job does not read that column,
since Spark's reader and the filter on statistics cannot open its footer.

## CSV and JSON

The first plan was `spark.read` with safe defaults: `header`, `multiLine`, `escape="` and `FAILFAST`. Spark 4.1.4 gave these results with them, each without an error.

| input | Spark's rows |
| --- | --- |
| a quote that is never closed, in the first of three rows | one row, whose field holds the rest of the file |
| `"a\r\nb"` in a file with Windows line ends | `a\nb` |
| a header that ends with LF, and rows that end with CRLF | each last field ends with `\r` |
| `""` | null |
| `Zürich` in Latin-1 | U+FFFD in place of the `ü` |
| `007,1.10` and `7,1.1` under `inferSchema` | two equal rows |
| `"1,5"` and `1.239` as `DECIMAL(9, 2)` | 15.00 and 1.24 |
| two JSON objects on one line, or on two lines under `multiLine` | only the first |
| the JSON numbers 9007199254740993 and 0.5 | 9007199254740992.0 |

| option | outcome |
| --- | --- |
| Spark's readers alone | Rejected, for the table above. |
| Every CSV column as text | Exact, but `left.a < right.b` would silently compare 10 with 9 as text, and no key would join a Parquet number. It remains as `inferSchema=false`. |
| A strict survey first, then Spark's readers | Chosen. Spark's inference reads all rows too, so the number of passes is the same. |

The survey uses Commons CSV and Jackson. It chooses a type only if that keeps every value. It also notes which CSV files are *plain*: one record a line, in UTF-8, without empty strings.
Spark splits and parses those. For the others, Commons CSV gives the fields and Spark's converters the values, since no option of Spark's keeps them exact.

The survey runs on the driver, with one core for each file, because a job is checked before it has workers. That limits the size of a text table. Running it as a stage is the next step if that matters.

Options are on a list, since `mode=DROPMALFORMED` or `samplingRatio` would undo the survey. The manifest records them among its options, with the separator and the columns that were found.

## Verifying

`verify` copies such an input as Parquet. DuckDB parses CSV and JSON, and the ORC library's row reader reads ORC. The columns' types come from the manifest, so a wrong inference would be shared.
DuckDB therefore checks that each inferred exact number of a CSV prints as it was written.

## What the first version missed

About 160 variants of three samples, as editors and spreadsheets save them, were joined and verified, and then some files from pyarrow and pandas. No variant changed a value. These did go wrong:

| input | what happened | fix |
| --- | --- | --- |
| an ORC timestamp with nanoseconds | Spark cut them off, and `verify` agreed. | [Such a column is refused](check-of-inputs.md). |
| the JSON string `"\ud83d"` | It became `?`. | The survey refuses it. |
| mixed line ends, a line of blanks, or a blank before a quote | The join was right, but DuckDB failed or read another value. | `TidyCsv` |
| a JSON number of 29 digits, an array on each line, or `dateFormat` | Likewise. | `TidyJson`, `TextCasts` |

**Tests.** `TextTablesTest`, `OtherFormatsTest` and `UnsupportedInputTest`.

**Damage can look like a newer encoding.** The first fix called every unknown encoding or codec unsupported, and `CorruptFilesTest` failed, since a flipped bit in such a field reads the same.
A file that our own version of parquet-java wrote can hold nothing newer, so our reader calls it corrupt. For other files the bytes cannot tell, and the remedy says how to find out.
