# Comments and quotes in a batch file swallowed lines

**Found by** an independent test of batch files.

**How it showed.** A `--` comment that ended with a backslash hid the `SET` of dynamic overwrite, so an `INSERT` deleted another day's partition. After two comments, a `SET` without its semicolon took in the next jobs. An unclosed quote became part of a value, and `--out x;` wrote the folder `x;`.

**Cause.** Four regular expressions in two classes each guessed at a part of the syntax, and took what they did not match for ordinary text.

**Fix.** `BatchLexer` reads the file once, and refuses what could hide a line. Between jobs, a comment ends with its line. Inside a statement, Spark would continue it, so that is an error.
Rewriting the comment instead would have changed the text by which checkpoints know the statement. For the same reason, a statement's text still begins with the bracketed comments before it.
A shell lets a quote span lines, but two stray quotes would then merge two jobs, so that needs a backslash.

**Test.** `BatchLexerTest`, which also drops one quote or semicolon from each of 2,000 random files, and requires all jobs or a refusal.

**Cost.** A `--` before a continued `join` line no longer comments out its other lines.
