# Route on estimates, tile on facts

**The problem.** The paper's mappers copy a hot row once for each chunk of the other side, so the whole grid is fixed
before any row is read, from a sketch. A sketch is worst exactly where the grid needs it most: `crawler` has 600,000
clicks and 20 impressions, and no sketch of 6 million impressions can tell 20 from 0 or from 200. That is a factor of ten
in the key's output.

**Options.** All three were weighed on paper; only the last was built.

1. *Copy in the mapper, as the paper does.* The shuffle's disks take every copy, and a wrong estimate is a wrong grid.
2. *A second pass over the keys, for exact counts.* It costs a third scan of the keys in every job.
3. *Write each row once, and let several tiles fetch the same block.* Spark's shuffle allows it: a task may read any range
   of mappers of any partition. The mappers count what they write, so when they end, and before a byte has crossed the
   network, the driver knows the exact size of every *parcel* (one mapper's rows in one slot).

**What follows from the third.**

- The profile decides only which keys get slots of their own, and into how many *lanes* a mapper deals them. Chunks are
  groups of parcels, chosen afterwards, so the grid, the path and the placement all rest on exact counts.
- Broadcast needs no machinery. "The hot side stays where it was read" is a grid whose chunks are the parcels that lie on
  one worker, placed on that worker. The partners are fetched like any chunk, so they can spill, and never pass through
  the driver. It also undoes a knot in the textbook version: with keys hot on the left *and* keys hot on the right, each
  table's scan would need the other's partners first.
- Null keys are the same thing with no partners.
- A further round is needed only if one mapper held so much of a key that even its lanes are too coarse, or if a bucket
  finds a key that the profile missed. Re-cutting reads and writes on the holder's own disk.

**What it costs.** Rows that "stay" are still written to the local shuffle file and read back, and count twice in their
worker's load. A true broadcast join would stream them from the scan. In `nightly` that is 7% of the rows.

**A Spark task cannot both return a result and write a shuffle.** So a bucket cannot write its pairs and forward a heavy
key in one go. It reports the key instead, and the next round's mapper reads that bucket again, from
[a copy on the same worker](many-hot-keys.md). For the same reason, when
the operator feeds other Spark operators and must be a lazy RDD, it runs its tiles once without output to learn the rounds
and the padding, and the RDD replays them. The alternative, no safety net under SQL, would have been a second join path.
