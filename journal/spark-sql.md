# Under plain SQL: which joins, which writes, and how they are told

**Which joins.** Our operator reads each side twice and runs four stages, so it loses on anything small. The first rule was
"whatever Spark would not broadcast, above 32 MB", with a side's size the least of Spark's estimate and what it reads.
TPC-DS q14a then ran on it in 64 s of CPU against Spark's 24: its sides are joins and aggregates that read much and keep
little. Such a side now counts for a sixteenth of what it reads, which is a guess and no more. By default one of the 103
queries was then planned differently at all: q72, with a real product of two fact tables, at 56 s of CPU against 47.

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
(`MergedKeys`). `partitionBy` and `append` have [their own entry](partitioned-writes.md). All else goes to Spark's writer.

**The write against the command line.** The aim was 1.2 times its time. On `nightly` 5 and 32 idle cores, three runs each:

| seconds | the command line | SQL, in the session | SQL, whole process |
| --- | --- | --- | --- |
| `b53240a` | 10.1 (10.1-11.0) | 15.6 (15.2-16.8) | 20.9 (20.5-21.8) |
| with `WarmUp` begun by the extension | 10.1 (9.9-10.3) | 14.3 (14.0-14.9) | 19.6 (19.0-20.2) |

The guess was that Spark's default shuffle was to blame. On a busy machine and `nightly` 3, a profile gave LZ4 6.6 of about
105 s of CPU, and its checksums and 64 MB pages 0.2 s; switching all three off could not be told from the noise. Compression
cannot be turned off for one shuffle without a writer and a reader of our own, which would have to do Spark's encryption too
and would shut out other shuffle services, so it stays. Our own work on the driver is 0.6 s. What is large is Spark's: 5 s
to start and stop, and 3 to 4.5 s in a session's first statement before our code is reached, in its parser, its catalog and the
job that infers a schema. The command line hides those with an archive of classes and by running initialisers side by side,
which in someone else's process could deadlock. That leaves about 4 s in the stages, under the default collector and
compiler; a busy machine could not apportion them. So the aim is missed.

**The extension's cost to other queries.** A first timing of TPC-DS showed it 26% slower (240 s against 191, over 75 queries).
That run had warmed each query up in the stock session only, which favoured that session, we believe through Spark's cache
of generated code. With neither favoured the gap closed, and our rules and reasons are under 2% of the samples of the query's
thread. [The docs](../docs/spark.md) have the totals.

**Hot keys in the SQL tab.** A metric is a number, and Spark reads a plan's labels before it runs. So the keys go into the
labels of new metrics, and the plan is announced again with adaptive execution's own event. A key is data, so all but plain
characters are replaced before it gets near Spark's page.

**Spark's own tests.** `SQLQueryTestSuite` and `DataFrameJoinSuite` need the tests jar of spark-catalyst, which could not be
had for 4.1.4, 4.2.1 or 4.3.0. The golden files are in spark-sql's, and a runner of our own reads them. `DataFrameJoinSuite`
has therefore never run. The golden files caught a regression within the hour: a table with no rows failed the scan.

Not compared in full are the `EXPLAIN` statements, and those that end in a `LIMIT` or `OFFSET` with no `ORDER BY`, whose rows
are the plan's choice and are only counted. The copies under `udf/` are left out.
