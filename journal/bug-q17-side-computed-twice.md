# Q17: a self-join computed its side twice

**How it showed.** With generated ids and `a.id < b.id`, a write had up to 2.5 million rows for 1.8 million, with rows paired with themselves. No
fault was needed. Two joins that shared a side disagreed on its ids too.

**Cause.** Spark computes such a side once, because it reuses the side's shuffle. Our operator asks for no shuffle, so there was nothing to reuse.

**Fix.** `TagSharedSides` finds a side that occurs twice in a query and is not on a list of what repeats its rows. `SharedSideExec` asks for the
shuffle that Spark's join would, and reads it by map task. So Spark reuses it for every use, in its own joins too. The join and the write stay ours.
Such a join is not aggregated before the join, its partial results are not combined again for each use, and a batch does not plan its sides one by
one. Where Spark itself computes a side twice, as when the uses read other columns or keys, so do we. Two more forms were found later:
[a broadcast and a cache](bug-new-side-shared-by-broadcast-or-cache.md).

**Test.** `ComputedTwiceTest`: self-joins under a write and under an aggregate, a limit, and two joins.

**Cost.** Such a side is shuffled once more, and computed once less. An aggregate over such a join makes its pairs.

**Found by** the review of 0.2.0.
