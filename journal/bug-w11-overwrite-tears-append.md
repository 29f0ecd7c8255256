# W11: an overwrite of a partition tore an append to it

**How it showed.** An append was held after it had moved three files into a partition, which an overwrite then replaced. Both succeeded, and only the
later files of the append stayed.

**Cause.** An append waited for an overwrite, but not the other way round. And each looked for others before it recorded its own moves, so both could
see nothing.

**Fix.** A commit waits for overlaps in both directions, records its moves, and looks again. If it then finds another, it takes its record back and
starts anew after a random pause. A run that completes an interrupted one waits too.

**Test.** `PartitionContract.anAppendAndAnOverwriteOfItsPartitionEndAsIfOneHadRunFirst` pauses either of the two at each call.

**Cost.** One more listing in each such commit. An overwrite waits for an append to its partitions for up to 75 s, and then fences it.

**Found by** the review of 0.2.0.
