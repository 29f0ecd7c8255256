# A marker that the disk failed to delete turned a retry's check off

**Found by** [the recorded check of the promises](runs/promise-check-0.4.md#the-eight-violations).

**How it showed.** Under a run id, Hive or Iceberg committed an overwrite, and the unlink of `_unrecorded-ID` failed. Another writer added 10,000 rows. The retry succeeded, and removed them.

**Cause.** That marker says that a command may have added files which the record lacks, so a retry takes no file for another writer's. Only its deletion said that the command was noted.

| option | verdict |
| --- | --- |
| Fail the statement. | Not built. It has taken effect, and the marker would stay all the same. |
| Try the deletion again, or write a second marker. | Not built. Both need the disk that has just failed. |
| **Give the command's note the marker's id.** | Chosen. The note is the fact that the marker waits for. |

**Fix.** A marker counts only while the record has no whole note of its id. The retry then decides as it does after a try without the fault. By the code, that also covers a driver that dies between the two steps.

**What is left.** The marker still counts if the command has left no note. That is so if its driver has died, or if the deletion has failed after a command that failed, or whose files are recorded by our own commit. A note that cannot be written is missing from the check too.

**Test.** `RetriedJobTest.norDoesOneWhoseMarkerHasStayed` failed without the fix. The check's script, which fails the real unlink, now gets `AMBIGUOUS_RERUN` and keeps the rows.

**Cost.** One more read for each marker in the record.
