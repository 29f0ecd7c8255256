# One reader for every path

**Decision.** `sql` and a batch read a path with the reader of `join`. Spark reads a table that lists its columns, with `FAILFAST`. Nothing lies between the two.

## The problem

The same folder had three entrances. `join` and `--table` had our reader, a path in `sql` had Spark's, and a batch had a hybrid: Spark's listing and types, with our survey fitted to them afterwards.
Four known bugs were differences between those. Each fix of the hybrid had to guess what Spark had inferred, since no plan shows that.

| option | verdict |
| --- | --- |
| Replace the paths in the parsed statement. | A view's text is parsed again while the query is analysed, so its paths would escape. |
| Turn `spark.sql.runSQLOnFiles` off, and add a rule of resolution. | It also takes away the paths of other formats, such as `text` and `delta`. |
| Replace Spark's relation after analysis. | That was the hybrid. The columns' types are fixed by then. |
| **A rule among those for hints** | Chosen. They alone run before Spark reads a path, and they run for each view and subquery. A computed name is resolved later, so the rule wraps the function that builds its table. |

**A CSV keeps Spark's defaults.** With those of `join`, every program that read a file without a header would have lost its first row, without an error.

**A pattern is listed by Spark,** as binary files, under the guards that keep a reader from seeing half of a commit. Listing each match by itself could see one partition before a commit and the next after it.

## What it costs

- A table that lists its columns has lost the survey. `10.555` in a `DECIMAL(9, 2)` is rounded, and a second JSON object on a line is dropped, as in stock Spark. Version 0.4 refused both. We kept the check of headers through Spark's `enforceSchema=false`.
- A path's footers, or its whole text, are read for all partitions, because the types depend on them all. The hybrid surveyed only the partitions that a statement used. Unchanged files are read once for a batch. None of this was timed.

## Wrong guesses

- We passed Spark's default `escape` as if the user had given it. That settles the doubt about stray quotes, and a TSV with one was then read with a row missing. Defaults now travel apart from the given options.
- A path is opened while its statement is analysed, so a bad file would have kept the whole batch from starting. The validator leaves such an error to the statement's turn.
