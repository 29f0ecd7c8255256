# Two uses of a `first` over a join picked different rows

**How it showed.** [The fix of two uses](bug-new-two-uses-after-a-loss.md#the-fourth-fix-the-order-of-fetches) left a limit that came from reading: two uses can pick
different rows of a tie if Spark spills one or partitions them otherwise, "as in stock Spark". We ran each form under a local master, where Spark repeats its order,
with one use reading one more column than the other.

| what is under the two uses | evenjoin off | evenjoin's join |
| --- | --- | --- |
| a round-robin repartition | They differ. | They differ in the very same rows. |
| an aggregate that sorts in one use only, since that use has a `collect_set` | They differ. | They differ in the very same rows. |
| a join, under `first`, `max_by`, `collect_list`, `row_number`, `lag` or `ORDER BY ... LIMIT` | They agree. | **They differ.** |

So the limit was Spark's, but it hid a freedom that evenjoin added, without any fault.

**Cause.** Spark's merge join leaves ties in the order of their input, whichever columns it carries. Ours sorts a shuffled side by a hash of all its columns, and cuts buckets
and tiles by their bytes. The optimizer prunes each use by itself, so each got another order.

| option | verdict |
| --- | --- |
| Break ties by the columns that both uses read. | Not enough: one use reads x and y, the other x and z, and y and z must come from one row. |
| Give both joins the same columns. | Their filters differ too, and with them the profile. |
| Compute the operator once for all uses. | It needs a barrier ahead of the optimizer, which also stops partition pruning and runtime filters, in queries whose joins all stay Spark's. Not built. |
| Leave the joins under such uses to Spark. | Chosen. A write above them keeps evenjoin's writer and commit. |

**Fix.** `TagPickedRows` finds operators that pick among ties, with the same tables, groups and order. If they do not read the very same plan, the joins under them stay Spark's,
whatever a hint or the mode says, and the plan shows `PICKED_TWICE`. Ranks, sums and frames that include all ties pick nothing.
The first version also took two as-of joins for one although the user had filtered a side of only one, which `LateJoinsTest` showed. A filter that the optimizer cannot have added now tells them apart.

**Test.** `PickedRowsTest`, which also holds the first two rows of the table.

**Cost.** Such a join has Spark's speed and load, even if it is skewed and its order has no ties in fact.
