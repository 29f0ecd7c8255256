# A window that was computed once changed the order of a later `collect_list`

**Found by** an independent test of the clients. Stock Spark 4.3 and version 0.3 were right.

**How it showed.** Clicks were sorted by time, and then ranked by cost. One use collected each user's path, and another took the dearest click. All 2,000 paths came in the order of cost, and `first` gave another click for 1,894 users.
One path in 2,000 was also out of order if a broadcast join stood between a window and the aggregate, or if the shared operator was a sorted limit.

**Cause.** There were two, both in [`ComputeOnce`](computed-once.md).

- Spark drops a window whose columns a use does not read, and so its sort. We shared it with that use all the same.
- We restored a window's order by a logical sort, which the optimizer drops under a join, and gave a limit none. Spark then used an object aggregate, which moves one row when it passes 128 groups.

**Fix.** A use that reads no column of its window keeps its own plan. The operators under such a window are marked too, so that they are still computed once. If the window is shared after all, only one copy of them counts, and they cost no further shuffle.
The order is now part of `ComputedOnce`, and becomes a physical sort.

An independent test found that first fix incomplete, with a regression. It shared the inner of two windows before the optimizer had dropped the unread outer one, which seemed to need all columns.
So the paths were still reordered, and a division that nobody read failed. The plan is now optimized again after an idle use has lost its mark.

| option | why not |
| --- | --- |
| Share the window, and sort each use in its own order. | The window may have partitioned the rows by another column, so a user's rows would be in several tasks. |
| Tell an unread window by the optimized plan. | Spark swaps and merges adjacent windows, so the top one may not be the marked one. The mark records how many columns are the window's. |

**Test.** `ComputedOnceTest.eachUseKeepsTheOrderThatItHasInSpark`, whose cases failed without the fix, and `whatIsUnderAWindowIsComputedOnce`.

**Cost.** Each use of a shared window or sorted limit now sorts its rows, even where no order matters. That was not timed.
