# A hot key that is larger than the disks

**Decision.** `WavePlanner` has the shuffle compressed with zstd if that spares a wave or a refusal. A key that is still larger than a wave gets several of its own, each with a part of its larger side and all of its smaller one.

## The problem

Six in ten of 12 million clicks had one key, with one partner. The join of 188 MB was refused with 1.1 GB of disk, although its result has 125 MB: a local shuffle was not compressed, and a wave could not divide a key.

## Compression

The stage `sizes` now stores its sample both ways. It used to put each batch into one frame, which compresses far better than the short frames of scattered rows that a shuffle has. It now deals eight batches to 128 buckets.
By itself, compression lets that join commit in one wave, with a shuffle of 237 MB, in 56 CPU seconds on eight busy cores. Its rows were DuckDB's. It was not run at ten times the size.

## Dividing a key

| option | |
| --- | --- |
| Join the key in the mappers, against a table of its few partners | Not built. It needs no disk, but serves only keys that are hot in one side, and needs a table of some keys, which a streamed join lacks. |
| Divide by mapper | Not built. A key that lies in a few files leaves parts empty. |
| **Each mapper deals the key's rows to the parts in turn** | Chosen. It is a few lines in `OtherKeys`, and each part is an ordinary wave. |

A row of the divided side meets all its partners in its own wave, so any condition is allowed. A row of the other side is in every wave, and none knows whether it has matched in another. So that side must not be padded, or there must be no condition: then it matches in every wave.
That last step trusts the profile and the hash. So `RowAccounting` fails the job if such a row is padded after all, and a false profile cannot double it. The parts of a key are recorded for a rerun only together.

4 million rows with incompressible text, four fifths of them with one key, were fully joined with 50 MB of disk in four waves and 40 CPU seconds. The rows were DuckDB's.

## Not done

- A key is still refused if its smaller side may be padded under a condition. The parts would have to pass their matches on, as tiles do.
- **Neither spills nor the result are counted.** In the first case, each task spilled its chunk of the hot key, 62 MB uncompressed, so the disk held 744 MB at its peak where 565 were allowed. That excess grows with the cores and a unit's size.
- The report lists a divided key once for each part.
