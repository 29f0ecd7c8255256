# N3: invisible characters in files that people type

**Problem.** `Tables.of` took `java.util.Properties` as it comes. A byte-order mark became part of the key `name`, and a trailing blank part of its value.
The join then committed to the catalog `default` or `lake `, with exit code 0, and readers of `lake` kept the old rows.
Three other readers had the same habit: batch files, `spark-defaults.conf` (whose first setting was silently dropped) and workload scripts.
In a batch, `--out o\` before a line end wrote to a folder named `o\`, and a file without jobs reported "committed".

**Fix.** `TextFile` reads all four with `Files.readString`, drops the mark and unifies line ends. Text that is not UTF-8 is an error that says so.
So is a NUL, since UTF-16 without a mark is valid UTF-8. Nothing here was timed: the files are tiny.

| case | options | chosen, and why |
| --- | --- | --- |
| trailing blanks | strip every line in `TextFile.read`; strip in each parser | Each parser. An SQL string over two lines must keep its blanks. |
| `word\` before a line end | join the lines, as a shell does; end the word | End the word. A shell would turn `--out o\` and `--overwrite` into the folder `o--overwrite`, silently. A path that was really split gives an unmatched argument. Inside quotes the lines are joined. |
| `-- from C:\jobs\` | continue the comment; do not | Do not, or the next job would silently vanish. |
| `key=value\ ` in properties | an escaped blank; a continuation | An error. The second reading swallows the next setting. |
| `name="lake"`, `name=lake # prod` | strip; keep; refuse | Refuse, for `name`, `uri` and `warehouse` only. A password may hold both. |
| other encodings | detect them | No. A guess can change a path. |

The cluster's secret is left as it is read. It is a key that a program generates, and another reading would lock running clusters out.

**Tests.** `BatchFileTest` and `CatalogFileTest`.
