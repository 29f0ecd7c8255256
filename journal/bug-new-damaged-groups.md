# A truncated file of groups made an aggregate over a join answer wrongly

**How it showed.** An independent test of the core truncated one worker's `rdd_*` files between the join and the stage that merges its groups. Six queries of eight returned too small counts and sums, without an error.
With one flipped bit, two of three failed.

**Cause.** The groups wait in Spark's cache on disk. Spark takes the end of a truncated block for the end of the partition, and keeps offering a block that cannot be read.

**Fix.** `DiskCache` gives each piece a checksum, and demands each partition's last piece. A task that finds damage fails, and its next attempt computes the groups instead of reading them.
A task that fails while it fills the cache discards its block.

**Test.** `DamagedGroupsTest`.

**Cost.** Two passes of CRC32C over the groups. Any second attempt of a merging task, also a speculative one, joins its tiles again. Neither was measured.
