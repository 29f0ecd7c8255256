# Which sums become exact

**Overtaken:** [the exact sums are deleted](no-exact-sums.md).

**Decision.** Comparisons link sums into sets. A set becomes exact if it has two uses of one sum, in different operators. It stays Spark's as a whole if a member is a stream's, stands beside a function that picks rows, or is equated with a plain column.
The second exception [lost rows, and is gone](bug-03-sum-beside-max-by.md).

## The problem

[Exact sums](sums-of-fixed-width.md) keep a join on two uses of one sum from losing rows. A comparison with stock Spark showed that they caused [garbage in streams](bug-03-a02-stream-sums.md), [other values of `first`](bug-03-a03-first-beside-a-sum.md) in 128 of 300 groups, and [the loss of 4 rows of 7](bug-03-a05-exact-against-plain-sum.md).

| option | verdict |
| --- | --- |
| Delete exact sums. | `ComparedSumsTest.noGroupIsLost` has nine queries that would lose rows again. |
| Act only where evenjoin may take the join. | It mends none of the batch queries, whose joins evenjoin may take, and loses rows under a broadcast hint. |
| Sort the rows beside `first`, in place of hashing them. | Spark's sort is not stable once it spills. |
| Compute the sum in a second aggregate, and join the two. | It reads the input twice, and adds a join to the user's query. |
| All of a set or none | Chosen. |

At first a `collect_list` kept its sums Spark's too, and a join on them had 2 rows of 30. But Spark runs it in the object aggregate anyway, so an exact sum changes no order there.

A subquery is optimized before its query, so its sums may be exact by the time that a comparison outside forbids it. The rule then gives them Spark's function back.

## Checkpoints of 0.3.0

Such a stream cannot go on. Its state may mix doubles and bytes, and a sum that once read the wrong form has stored the garbage. So it stops, and the error asks for a new checkpoint.

We first took Spark's check of the state's schema for enough. But its error advises to turn the check off, and it knows only the schema of the first batch, while 0.3.0 could change to bytes in a later one.
The first field of such a sum is a double in Spark's state, and in the same place as the bytes' offset and length, which read as a subnormal number. A filter over the state's operators looks for that.
