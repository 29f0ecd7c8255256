# Under plain SQL: which joins, which writes, and how they are told

**Which joins.** Our operator reads each side twice and runs four stages, so it loses on anything small. The first rule was
"whatever Spark would not broadcast, above 32 MB", with a side's size the least of Spark's estimate and what it reads.
TPC-DS q14a then ran on it in 64 s of CPU against Spark's 24: its sides are joins and aggregates that read much and keep
little. Such a side now counts for a sixteenth of what it reads, which is a guess and no more. By default one of the 103
queries is then planned differently at all: q72, with a real product of two fact tables, at 56 s of CPU against 47.

Waiting for adaptive execution's exact sizes was rejected on paper: it learns them by shuffling both sides by key, and
so has already built the skewed partition that we exist to avoid. The reverse is kept. If a side proves tiny, the plan
changes to Spark's broadcast.

**Two joins that must stay Spark's**, found by asking who relies on what we change. `MERGE` detects a target row with two
matches within one task, and our tiles would part them. `observe` counts what passes, and we read a side twice.

**The hint.** Spark's strategy hints are a sealed type, and scalac refuses a subclass even in Java. A tag on the plan does
not outlive every optimizer rule. So ours is a `HintInfo` that names no strategy, which Spark carries to the join as it
does any other.

**Which writes.** A write of the join's own columns runs the command line's commit, with nothing copied. The commonest
form in PySpark, `join(other, "key", "full")`, is not quite that: Spark puts `coalesce(left.key, right.key)` on top.
Rather than teach the writer expressions, the right rows that stand alone get a left side that is null but for the key
(`MergedKeys`). All else goes to Spark's writer, `partitionBy` included: the commit knows only flat folders.

**Spark's own tests.** `SQLQueryTestSuite` and `DataFrameJoinSuite` need the tests jar of spark-catalyst, which could not be
had for 4.1.4, 4.2.1 or 4.3.0. The golden files are in spark-sql's, and a runner of our own reads them. `DataFrameJoinSuite`
has therefore never run. The golden files caught a regression within the hour: a table with no rows failed the scan.

Not compared in full are the `EXPLAIN` statements, and those that end in a `LIMIT` or `OFFSET` with no `ORDER BY`, whose rows
are the plan's choice and are only counted. The copies under `udf/` are left out.
