# Errors in an ON clause: count them first, raise them if Spark would

**Decision.** A row on which a one-sided condition or a band's operand throws matches nothing, and is counted. If any row was
counted, a second join pairs just those rows with their partners, under the clause as written. That join raises Spark's own error,
or shows that Spark never reaches it. A join without errors pays nothing.

## The problem

Spark evaluates keys on rows, and all else on pairs with equal keys, from left to right. We evaluate one-sided conditions and a
band's operands on every row, which is what makes a time window linear in a hot key. Under ANSI, the default since Spark 4,
`ON l.k = r.k AND l.kind = 'n' AND CAST(l.v AS INT) < r.n` therefore failed on rows of another kind and on rows without a partner.
An outside test found that. Cases written for similar conditions failed on 0.1 in six ways:

| where 0.1 evaluated more than Spark | now |
| --- | --- |
| one-sided conditions and band operands, on every row | counted, then checked |
| a semi or anti join's pairs after the row's first match, or in another tile | counted; checked on the rows that found no match |
| a cast that occurs twice, which `Predicate.create` computes ahead of its guard | not moved |
| a key, on rows that Spark's filter of null keys removes, since our reader skips that filter | the filter stays if a key can fail |
| a one-sided condition in a pre-aggregated side | that side keeps its columns, and the join evaluates it |
| all pairs under a `LIMIT` or `show()` | the join stays Spark's if its condition can fail |

## The options

1. *Evaluate early only what cannot fail.* Exact and simple, but `s + 5` and `s + INTERVAL 1 SECOND` can overflow, so nearly no
   window would be a band. That is 2.7e12 pairs for 60 million on [one key](band-join.md).
2. *Null on error, as `try_cast` does.* Fast, but returns an answer where Spark raises an error.
3. *Give a failing row an endless window, and evaluate the whole clause on its pairs.* One pass, but every join that can fail then
   has a filter. It loses unexpanded tiles and a semi join's early stop, also when no row fails.
4. *Start over as in 1 after the first error.* One bad row makes the whole join quadratic.
5. *Option 2, and then a check.* Chosen. A row that throws can never match: either the clause reaches the error, or an earlier
   conjunct has rejected the pair. So option 2's result is right whenever Spark has one, and only the error is in question.

Options 1 to 4 were reasoned about, not built.

## What it costs

A count of `l JOIN r ON l.k = r.k AND r.t BETWEEN l.t AND ...`, 2 million rows a side, one key with 200,000 on each. CPU seconds of
the one task thread, as the median of three runs after a first, on a busy machine:

| the window's end | 0.1 | now |
| --- | --- | --- |
| `l.t + 5`, no row throws | 1.69 | 1.64 |
| the same, and one row without a partner overflows | fails | 2.28 |
| a cast, on which 200,000 rows without partners throw | fails | 7.16 |

So the check costs less than a second join, and each row that throws about 25 µs. A guard on the row's own side spares it that.

## What is promised

We never raise an error that Spark's shuffled join would not, and never keep or drop a pair because of an error. In between we may
finish where Spark fails: a pair that another conjunct rejects is not evaluated, even if that conjunct is written later.

We may also finish where Spark has moved a filter under the join, and fails there, since we evaluate its conjuncts in another order. Seed 77109 of `ProjectionFuzzTest` is such a query, with a cast.
That test checks that Spark does not fail under the join once the filter stays in its place, and that our rows are those without ANSI.

**UDFs** are called only on pairs, in Spark's order. One that calls a service may fail once and not in the check, and its row would be
lost silently. For the same reason a semi or anti join whose condition calls a UDF stays Spark's.

**A limit** cannot be served by deferring, since our join runs to its end before its first row. Spark's stops early, and so is usually
quicker there too. A limit above a sort or an aggregate needs every row, and changes nothing.

## Where Spark may still finish and we fail

In each of these Spark's success depends on the order of rows or of stages, and can change from run to run. The last is the exception.
The first, the second and the last have [since been mended](bug-q14-fails-where-spark-finishes.md).

- Adaptive execution drops one side once the other proves empty. An error in the dropped side's keys or filters counts only if it came
  first. We always read both. The fuzzer met this once in 1,600 queries. Asking first whether a side is empty would cost every join a job.
- A merge join directly above stops reading ours once its other side has ended, and so never meets a failing pair among the last keys. The fuzzer met this twice in 2,400
  queries (seeds 8100027 and 8100201, with the generator before `476b9675`). In both, the upper join's other side had one row or none, broadcasts were off, and Spark fails on the lower join alone.
  The fuzzer now checks just that: it runs each lower join by itself in a stock Spark, and expects our very error. We could leave such joins to Spark, as under a limit. But nearly every
  time window can overflow, so no chain of joins on one key would be ours, for the sake of an error that is in the data.
- An expression *above* the join, under a limit without an order, meets other rows first.
- A semi or anti join's task raises its error after 100,000 failing pairs without a match between them. Without that bound, a condition
  that fails on a whole hot key would throw for hours where Spark fails at once.
- In a correlated subquery, Spark may drop an outer join under a `max`, once decorrelation shows that one side is not needed. If we have already taken the
  aggregate into the join, the join stays, and so do the errors of its condition. The fuzzer met this once in 18,000 queries (seed 23350086, on Spark 3.5).
