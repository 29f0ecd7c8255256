# Aggregates over a join, without making the pairs

**Decision.** Counts and sums over a join never enumerate a key's product. Where it can, our operator computes partial aggregates
inside the join, on column batches. Otherwise a logical rewrite pre-aggregates the sides by key and group (eager aggregation).
Spark's own functions finish both.

**Since 0.1.** Only a join with [evidence of a large product](leave-it-on.md) is rewritten, because the others [became slower](mechanisms.md).

## The problem

A *report* is an aggregate over a join, such as cost per campaign. Over the [`three-percent`](../workloads/README.md) workload,
where one key has 3% of both tables, that is 50,000 numbers, and the ordinary plan visits every pair to get them.

## First design: pre-aggregate the sides

We considered three places for the work.

- *In the operator, giving each row of a tile a weight.* That serves `sum(cost)` grouped by a left column. But `sum(bid)`, a right
  column, by the same group costs the right rows times the left groups: 4.5e10 at scale 5.
- *Over the operator's [packed](packed.md) output.* That one result would feed three branches of a plan. Spark may run it once for
  each, with other product numbers each time.
- **A logical rewrite that aggregates a side by its key and groups before the join.** Chosen first. It needs nothing of the
  operator, and the same code serves packed results and chains of joins. If one pre-aggregated side has a single row for each key,
  the other is left as it is, since no product remains.

**Exact sums.** A side is summed before the join says which of its rows count, so an overflow there must not be an error. Spark's
widest decimal would do for most types, but it allocates on every row and still overflows for `DECIMAL(38, 0)`. So a sum is kept
in two longs that may wrap around, beside the same sum as a double, which tells whether they did. At the end it is put into the
buffer of Spark's own aggregate function, which evaluates it. That is why types, rounding and errors need no code of ours.

**Traps,** each with a test:

- `sum(100 div x)` must not fail on a row that the join drops. So only expressions that cannot fail move below the join.
- Padding stands for one row of nulls, and `coalesce(bid, 0)` of that row is not null.
- Grouping merges -0.0 with 0.0, so nothing may be computed afterwards from a grouped double.
- Spark averages short decimals as doubles, by a later optimiser rule. We apply that rule first, to round as Spark does.

**Which joins are rewritten.** At first, only those that our operator takes, so that star queries pay nothing. That was wrong: at
scale 0.1 the tables are too small for the operator, and still make a billion pairs. Now a report over just two tables of 4 MiB
each is rewritten too. A giant key in a smaller table is expanded, unless the join has our hint.

**Where the time went.** CPU seconds of the whole process at scale 2, on 8 cores of a machine under heavy other load. One run
each, so only large differences mean anything.

| | CPU seconds |
| --- | --- |
| the `uniform` join, committed | 73 |
| cost per campaign over `three-percent`, 431 billion pairs | 135 to 152 |
| the same by hand, pre-aggregating only the giant key | 129 |
| the same query over `uniform`, without the rewrite | 129 |
| the same, on Spark's own join | 197 |
| cost per campaign over the packed result | 83 to 92 |
| starting Spark SQL, included in each but the first | 18 |

**Wrong guess.** We thought that pre-aggregating the cold keys was the waste, and that only frequent keys should be. The query
written by hand tried that, and gained too little to pay for the extra passes. The report costs about what the query costs without
any skew. Most of that is Spark's row-at-a-time hash aggregate, which alone costs more than our whole join. Only an aggregate of
our own, on column batches, would change that.

## Second design: partial aggregates inside the join

At scale 5 the report took 2.6 times as long as the `uniform` join. Spark pre-aggregated 30 million rows by key, our lazy result
[joined every bucket twice](tiles-from-exact-counts.md#what-it-costs), and Spark aggregated 100 million rows.

We had rejected the operator too soon: `sum(bid)` need not be weighted row by row. A tile's right chunk is summed once, and that
one state is added to the group of each left row. The join is then planned as a packed one is, by rows and not by pairs.

**It does not replace the rewrite.** With grouping columns on both sides, every tile would make the product of its two sets of
groups, whereas pre-aggregated sides make it once for each key. And a join that Spark would broadcast should not be shuffled just
to be aggregated. Both designs end in the same final step, so nulls, rounding and overflow are still decided in one place. The
partial aggregate itself knows five totals over plain columns; any other value is just one more grouping column.

**Getting the groups out of a task.** The join's rounds must all end before Spark may read anything, so the groups have to be kept
somewhere.

| option | |
| --- | --- |
| Return them in the task's result | Unbounded on the driver: tasks times groups. |
| Aggregate in the lazy second pass | Joins every bucket twice. |
| **Keep them in Spark's cache, on the worker's disk** | Chosen. It streams, and Spark recomputes what is lost. |

A recomputed task must give the same rows, but which keys a bucket defers to the next round depends on its memory. So under a
partial aggregate, buckets defer no keys. A missed hot key costs only its rows there, not its pairs. Spark's aggregate merges the
tasks' groups, a core's share at a time.

**Measured** at scale 5 on 32 idle cores, in seconds, as the median (range) of three runs:

| | pre-aggregated sides, `83cc573` | partial aggregates in the join, `ad9f21b` | the `uniform` join |
| --- | --- | --- | --- |
| Spark with its default settings | 32.5 (32.2-44.3) | 18.2 (18.2-18.4) | 18.3 (17.2-18.7) |
| the command line | | 9.3 (9.2-10.9) | 9.5 (9.3-10.4) |

The same work takes twice as long in the first row, because of Spark's start-up and defaults. So the earlier comparison was
unfair: it had set Spark SQL against our launcher. We added the command `evenjoin sql`, which gives both the same start, and which
the message of a [refusal](refusal.md) can suggest. Of one run's 8.5 s, sampling took 0.4, the map stage 1.2, joining and
aggregating 1.6, Spark's merge of the tasks' groups 1.9, and starting, planning and printing 3.4.

## Not done

That last merge runs in generated code that the JVM has not yet compiled, and could use our aggregate too. So could the ordinary
rows of a packed result, which still go through Spark's aggregate: the report over it takes 14.7 s.
