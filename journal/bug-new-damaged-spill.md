# One flipped bit in a spill file was committed as a wrong value

**How it showed.** An independent test of the core flipped one bit of a worker's spill file while a join ran. Three writes of three committed a row with a wrong value. The counts agreed, so nothing noticed.
Spark's own join is exact under the same fault.

**Cause.** A record of `SpillFile` was its length and its bytes. A frame was checked when it was fetched, and not when it came back from the disk. Partitioned writes spill rows and finished files through the same class.

**Fix.** Each record has a CRC32C of its position and its stored bytes. A wrong one, or an impossible length, fails the task, and Spark runs it again. The other things that wait on a worker's disk are
cached buckets and matches, which had checksums, and [groups](bug-new-damaged-groups.md).

**Test.** `SpillFileTest` flips every bit of a record in turn.

**Cost.** Four bytes a record, and two passes of CRC32C over what is spilled. The time was not measured.
