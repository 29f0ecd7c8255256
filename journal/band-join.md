# Time windows: a band inside each key

**The problem.** `attribution` 5 has a key with 3 million clicks and 900,000 impressions: 2.7e12 pairs to test, for 60
million that pass. At 15 ns a test that is 20 minutes on 32 cores, and it grows with the square of the scale.

**What counts as a band.** The first idea was one column between two expressions of the other side. It misses
`a.t + 1 > b.t AND a.t < b.t + 5`, and overlapping intervals. So a band is one or two *bounds*, each "this side's
expression is at most that side's", with the expressions computed as columns by Spark's own code. Months, time zones and
windows of varying length then need nothing from us. Strictness is kept, not left to a filter, or `<` over a burst of equal
timestamps would list a whole product only to reject it. Floats are ranked as longs; strings stay an ordinary condition.

**In a task.** One side of the key is sorted by the first bound; a running maximum of the second gives the window's other
end. That is exact for windows of equal length and a superset otherwise, so the side that is a point is the one sorted.

**Across tasks: where do the cuts come from?**

1. *From the profile.* It would have to read the band's columns too, in every job, and a key that it missed would need a
   second mechanism anyway.
2. *Fixed bins of the window's width.* It needs constant offsets, and does nothing for bursts.
3. *From the first routing.* Chosen. Each parcel of a hot key reports its extremes and a small sample. If the parcels
   already separate, as with time-sorted files, they are tiled at once. Otherwise the key is cut by range in round 2, on
   its holders' own disks. On `attribution` 3 with 8 threads that round took 0.1-0.2 s of a 12-23 s job.

Tiles come from halving, dropping the parcels that cannot match. Only the extremes, which are facts, drop anything; samples
only size tiles. Cuts are quantiles of estimated *load*, not of rows: by rows, a burst of 20,000 equal timestamps in a key of
3 million would be one lane, and 400 million pairs in one task. A value that is cut several times gets several lanes.

Padding needed no change, since matches were already reported by parcel.

**Left undone.** A burst is listed pair by pair, though it is a tile. `abs(a.t - b.t) < 5` and `a.t - b.t BETWEEN ...` have both
sides in one operand, and are not recognised. Very long intervals on both sides defeat the cuts, and get a full grid.
