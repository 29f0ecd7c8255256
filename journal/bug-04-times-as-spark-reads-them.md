# Three inputs that `join` reads as wrongly as Spark does

**Found by** an independent test of the clients. Version 0.3 and stock Spark have all three. They are open, and `OpenInputBugsTest` shows them.

## Partition folders of pandas' times

pandas writes `day=2027-01-05 00:00:00.000000000`, with escapes. The filter `day = '2027-01-05'` then gave 0 rows for 2, and `verify` approved.
`PartitionType` takes only times without a fraction for timestamps, so these are text. `PartitionSpecs` sees that they are padded, and lets them be compared with any constant.

| try | outcome |
| --- | --- |
| Take them for timestamps. | The filter kept its row. But under `Europe/Berlin`, the folders of 02:00 and 03:00 on 2027-03-28 became one value, since that day has no 02:00 there. By the code, times without a fraction already have that fault. It would also change the type of a column that 0.3 wrote as text. We took it back. |
| Mark them as text that may not be ordered. | Not built. The check allows any equality with text, so it would miss this filter and refuse the sound `day >= '2027-01-05'`. |

## INT96 with nanoseconds

Two keys that were a nanosecond apart gave 4 pairs for 2. INT96 is read as Spark's `TIMESTAMP`, which has microseconds.
No fix was tried. Spark's own reader also serves the command line, and has no place for a check, and the footers do not show whether any value has nanoseconds.

## A colon in a local file's name

Hadoop's `ChecksumFileSystem` builds the name of the checksum file as a relative path, and takes what precedes the colon for a scheme. No fix was tried.
