# Reports without the product

**The problem.** Cost per campaign over the 3% key is 50,000 numbers, and the ordinary plan visits every pair to get them.

**Where to do it.** Three places were considered.

- In the operator, giving each row of a tile a weight. That serves `sum(cost)` by a left column, but `sum(bid)` by the same
  column costs the right rows times the left groups: 4.5e10 at scale 5.
- Over the operator's packed output. The one result would feed three branches of a plan, and Spark may run it once for each,
  with other product numbers each time.
- Chosen first: a logical rewrite that summarises a side by its key and groups before the join. It needs nothing of the operator,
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

## Folding: that aggregate of our own

At scale 5 the report took 2.6 times as long as the `uniform` join. Spark summarised 30 million rows by key, our lazy result
joined every bucket twice, and Spark aggregated 100 million rows. The first of the three places above had been rejected too
soon: `sum(bid)` need not be weighted row by row. A tile's right chunk is summed once, and that one state is added to the group
of each left row. `Folder` does so, and the join is planned as a packed one, by rows and not by pairs.

**It does not replace the summaries.** With groups on both sides, every tile would make the product of its two sets of groups,
where summaries make it once a key. And a join that Spark would broadcast should not be shuffled just to be folded. Both ways end
in the same `Parts`, so nulls, rounding and overflow are still decided in one place. The fold itself knows five totals over
plain columns; any other value is merely one more grouping column.

**Getting the groups out of a task**, given that the join's rounds must end before Spark may read anything:

| | |
| --- | --- |
| In the receipt of a `PieceSink` | Unbounded on the driver: tasks times groups. |
| Fold in the lazy second pass | Joins every bucket twice. |
| Spark's cache, on the worker's disk | Chosen. It streams, and Spark recomputes what is lost. |

A recomputed task must give the same rows, but which keys a bucket passes on depends on its memory. So a fold's buckets pass on
none; a missed key costs its rows there, not its pairs. Spark's aggregate merges the tasks' groups, a core's share at a time.

**Measured** at scale 5 on 32 idle cores, in seconds, three runs each:

| | summaries, `83cc573` | folded, `ad9f21b` | the `uniform` join |
| --- | --- | --- | --- |
| Spark with its default settings | 32.5 (32.2-44.3) | 18.2 (18.2-18.4) | 18.3 (17.2-18.7) |
| the command line | | 9.3 (9.2-10.9) | 9.5 (9.3-10.4) |

The same work takes twice as long in the first row, by Spark's start and defaults, and the old figure had set Spark SQL against
our launcher. `evenjoin sql` gives both the same start, and gives the refusal a command to name. Of one run's 8.5 s: profile
0.4, route 1.2, join and fold 1.6, Spark's merge of the tasks' groups 1.9, and 3.4 to start, plan and print.

**Not done.** That merge is in cold, generated code, and could be another fold. So could the flat rows of a packed result, which
still go through Spark's aggregate: the report over it takes 14.7 s.
