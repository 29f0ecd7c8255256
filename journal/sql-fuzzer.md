# A differential fuzzer of SQL

**Decision.** A fuzzer runs random queries in two sessions, one without the extension, and compares rows and errors. CI runs 128
queries from fixed seeds; `-Dcases=500 -DfirstSeed=N` makes `SqlFuzzTest` run 4,000 new ones. A difference is saved as a case file
of SQL and rows, which is also the form of our regression tests (`spark/src/test/cases`).

## Why

The property tests compare one join with DuckDB. They cannot see what only Spark defines: when an expression throws, collations,
subqueries, and the optimizer's rewrites around our operator. Outside tests found [a whole class of errors](errors-in-conditions.md) there.

## Three problems of design

**Every query needs one right answer.** Every generated relation has the same columns and a unique `id`, so that limits and
`max_by` have an order, and any relation can be a side. Where SQL may show either of two equal values, such as `0.0` and `-0.0` in
a group, the query maps them to one. Elsewhere the sign of zero is compared.

**Errors cannot simply be compared,** since we may rightly finish where Spark fails. Accepting every such query would let hidden
errors through. So each expression that can fail has two other spellings, one null and one an ordinary value where it would throw.
If Spark fails and we finish, Spark must give our rows under both; then no error decided anything.

**Spark's own outcome can be a race.** Its adaptive execution drops a side when the other proves empty, with any errors not yet
reported. That rule is off in the stock session.

## Can it fail?

Each bug was planted alone, and CI's 128 queries were run.

| planted bug | queries that differ |
| --- | --- |
| counted errors are never raised | 10 |
| errors are raised on every row, as in 0.1 | 7 |
| a band's `<` is taken for `<=` | 8 |
| `<=>` is taken for `=` | 8 |
| a band sorts `-0.0` below `0.0` | 4 |

The first generator **missed** the first of these. It joined up to five random conjuncts, which left too few pairs for an error to
matter. Now half of all clauses are the plain key and one band or one expression that can fail.

## What it found

No wrong row, in about 3,000 queries on new seeds while the operator was being changed. One query failed where Spark won the race
above. In about 1 in 100 Spark itself fails for another reason than data, such as a correlated subquery that it cannot plan.

It missed a bug that reading found: a hot key at the extreme of a date or timestamp failed the join, because its label went through
`java.sql`. The fuzzer has such values, but collects them with `java.time`. It also runs in one JVM,
and has no UDFs, maps or limits without an order. The case files cover UDFs and limits.

## Subqueries, self-joins and set operations

It also missed [a wrong count over a correlated subquery](optimizer-rules.md), because it put no aggregate over a subquery. It now writes correlated scalar, `EXISTS`, `IN` and
`LATERAL` subqueries, self-joins, reused CTEs and set operations, most of them under an aggregate, with Spark's plan validation on. On `ca96c7b`, CI's 128 queries then
found that bug unaided, in one `LATERAL` join under a count. One case in four now runs under `auto`, mostly on tables that give no sample, so that joins are also taken over after Spark's shuffle.

Its first long run differed twice, and both were Spark's own: it loses the `ORDER BY` of a limit that lies between a scalar subquery and an aggregate, and then gives
other rows from run to run. The fuzzer leaves that shape out.

Then 10,000 new queries ran on `d5d94be7` **without a difference** (`-Dcases=250`, and `-DfirstSeed` from 1000 to 5000). Our operator ran in 6,705 of them: 1,755 under our write, 856 with an aggregate
inside it, and 133 after Spark's shuffle. Spark refused 28.
