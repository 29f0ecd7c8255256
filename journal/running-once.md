# Running once

**Decision.** A side that Spark computes is copied to a shuffle file while it is profiled. A join that feeds Spark's operators counts the samples of all
tasks together, plans all its tasks beforehand, and runs as its rows are read. It hands them over as columnar batches.

## The problem

`ca96c7b` computed such a side twice, for the profile and for the routing. And a lazy join ran twice: first without output, to learn which keys the profile had
missed and which rows needed padding, and then for its rows. In a chain of two joins the first thus ran three times. A UDF that counts its calls shows all this (`RunsOnceTest`).

## The side

| | why not, or why |
| --- | --- |
| Route it at once, sample it on the way, and route the heavy buckets again | No copy where there is no skew. But the number of buckets must be chosen before the side's size is known, and with many hot keys nearly every bucket is heavy. Not built. |
| Keep it in Spark's cache | The first plan, and it would have lost rows. If a stage under the side is not deterministic, Spark recovers by computing all that depends on it again, but leaves cached partitions as they are. Old and new ones would be mixed. |
| **Write it to a shuffle, one block for each task** | Chosen, in `ProfileShuffle`. Spark's roll-back, decommissioning and shuffle service all apply, and no planner had to change. |

It costs one more local write and read of that side, and its space on disk until the join ends. Plain files are not copied: their keys are read twice.

## The keys that the profile misses

A task's own profile lists only keys that it has sampled twice. A key of 20,000 x 20,000 rows with 50 of them in each task is on no list. Our write finds it in its
bucket and defers it, but a lazy task cannot hand work back.

| | why not, or why |
| --- | --- |
| A dry run that only groups the keys | Still fetches and decodes every row twice. |
| Shuffle every row's hash, count exactly, and route the heavy keys again | Exact, but 8 bytes more for each row, a table without a bound, and a second routing for each find. Not built. |
| Send all samples to the driver | 32,768 hashes from each of 10,000 tasks are 2.6 GB. |
| **Merge the samples by hash, in a small stage of its own** | Chosen (`KeySample`). A key is seen from four samples in all. With 5 million rows a task that is about 500 rows, whatever the number of tasks. |

A key that is still missed costs time in one task, and never a row. Under a condition, or with some very wide rows, the counts do not give the output, so
such a join [has a dry run after all](bug-r10-no-budgets-under-sparks-operators.md).

**The wrong guess** was that the tasks' samples are independent. All tasks sampled the same positions, so a key with the same positions in every file was seen
everywhere or nowhere. The first test of a rare key failed on that.

## The padding

`LazyStages` answers for a unit that has not run. Without a condition, all the rows of a split key match if the mappers saw only one key on its route, which they
now check. Under a condition, the tiles of a split key in an outer join must still run ahead, so they try their pairs twice. In a semi or anti join that
first pass is their only one. A semi or anti join whose condition can fail runs ahead entirely, because [its errors are counted first](errors-in-conditions.md).

## Columnar output

A vector is a side's column and a list of positions, so no value is copied before Spark's generated code asks for it. The operator cannot simply declare itself columnar:
Spark would convert its inputs to columns too. `ColumnarOutput` switches it over once Spark has placed its conversions. A result with nested values stays in rows, since those are opaque to the join.
