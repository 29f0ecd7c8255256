# Our nodes and Spark's optimizer

**Decision.** While Spark's optimizer runs, every join is Spark's own `Join`. Our one logical node, `PartialAggregation`, is unary, and its meaning
holds over any child. The planner fuses it with the join after the last rule, and checks everything that the fusion needs again then.

**Later,** [as-of joins](as-of-join.md#in-spark) added a second node of the same kind, `PartialFirstRows`.

## The problem

An aggregate over a correlated subquery counted too many rows, with no fault and no skew: 150 for 30, in
[the case file](../spark/src/test/cases/aggregates-over-subqueries.test). Spark turns such a subquery into a join of a table with its own distinct values,
where only an alias tells the two `day` columns apart. `RemoveRedundantAliases` keeps that alias under a `Join`. We had replaced the join by a binary
node of our own, so the rule stripped it, and the condition became `day <=> day` of one column. Every other rule that treats `Join` specially was as suspect.
The command line's joins went through the optimizer as a second binary node of ours.

## Options

Only the last was built. The others failed on reading.

| option | |
| --- | --- |
| Give our node's sides fresh column ids | Mends this rule, and no other. |
| Run our rule last | No extension point comes after the last batch. Nor is there a last: a subquery is optimized alone and then again inside its query, and adaptive execution has rules of its own. |
| Do the whole rewrite in the planner | No node of ours would ever meet a rule. But adaptive execution maps each finished stage back to a logical node. Pre-aggregated sides would have none, so the whole aggregate would count as one finished stage, with the row count of whichever side finished first. Rules that drop limits and sorts trust that count. |
| Spark's `Aggregate` as the node, with our operator as its partial phase | Sound, but Spark's groups merge `0.0` with `-0.0` and `a` with `A`, and ours must not where a later expression reads them. |
| **A unary node over Spark's `Join`** | Chosen. |

The node promises only partial aggregates, in any number of parts. So a projection that makes one buffer of each row is always a right plan for it. If a rule has
emptied, reordered or removed the join, the planner uses that, and the answer is merely slower. The other rewrite, which pre-aggregates the sides,
makes only Spark's nodes. For the command line, each side and the condition are now optimized by themselves, and no node is needed.

A side effect: runtime filters and dynamic partition pruning now reach such a join, as they do any other.

## How we know

[The fuzzer](sql-fuzzer.md#subqueries-self-joins-and-set-operations) now writes such queries, and finds the bug by itself on the old code.
