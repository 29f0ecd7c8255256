# Reports without the product

**The problem.** Cost per campaign over the 3% key is 50,000 numbers, and the ordinary plan visits every pair to get them.

**Where to do it.** Three places were considered.

- In the operator, giving each row of a tile a weight. That serves `sum(cost)` by a left column, but `sum(bid)` by the same
  column costs the right rows times the left groups: 4.5e10 at scale 5.
- Over the operator's packed output. The one result would feed three branches of a plan, and Spark may run it once for each,
  with other product numbers each time.
- Chosen: a logical rewrite that summarises a side by its key and groups before the join. It needs nothing of the operator,
  and the same code serves packed results and chains of joins. If one side's summary has a row a key, only that side is
  summarised, since no product is left.

**Exact sums.** A side is summed before the join says which of its rows count, so an overflow there must not be an error.
Spark's widest decimal would do for most types, but allocates on every row and still overflows for `DECIMAL(38, 0)`. Sums
are kept in two longs that wrap, beside the same sum as a double that tells whether they did. At the end they are put into
the buffer of Spark's own function, which then evaluates it; that is why types, rounding and errors need no code here.

**Traps**, each with a case in `AggregateBeforeJoinTest`:

- `sum(100 div x)` must not fail on a row that the join drops. Only expressions that cannot fail move below the join.
- Padding stands for one row of nulls, and `coalesce(bid, 0)` of that is not null.
- Grouping merges -0.0 with 0.0, so nothing may be computed afterwards from a grouped double.
- Spark averages short decimals as doubles, by a later rule. That rule is applied first, to round as Spark does.

**Which joins.** At first only those that the operator takes, so that star queries pay nothing. That was wrong: at scale 0.1
the tables are too small for the operator, and still make a billion pairs. Now a report over just two tables of 4 MiB each
is rewritten too. A giant key in a smaller table is expanded, unless hinted.

**Where the time goes.** CPU seconds of the whole process at scale 2, on 8 cores of a machine under heavy other load, one
run each, so only large differences mean anything:

| | CPU |
| --- | --- |
| the `uniform` join, committed | 73 |
| cost per campaign over `three-percent`, 431 billion pairs | 135 to 152 |
| the same by hand, summarising only the giant key | 129 |
| the same query over `uniform`, without the rewrite | 129 |
| the same, on Spark's own join | 197 |
| cost per campaign over the packed result | 83 to 92 |
| starting Spark SQL, in each but the first | 18 |

The guess was that summarising the cold keys is the waste, and that only frequent keys should be. The line by hand tried that,
and gained too little for the extra passes. The report costs about what the query costs without any skew; and most of that
is Spark's hash aggregate, a row at a time, which alone is dearer than our whole join. Only an aggregate of our own on
column batches would change that.
