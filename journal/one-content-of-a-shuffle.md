# Keeping finished tasks when a shuffle under Spark's rows is lost

**Decision.** Each map task under a write of Spark's rows reports an exact checksum. A shuffle whose attempts have all agreed has one content, and
its losses cost only the lost tasks. Any other shuffle is judged by the ages of its outputs, as before.

## The problem

`SparkRowsProducer` wrote everything again if any finished task was older than a map output under it. On three executors, one pattern of kills
took [116 s and six attempts, against 8 s](making-room.md#what-the-anti-join-had-also-provided). With losses more frequent than the time of one write, it
would use up its ten attempts and fail.

## Options

| option | verdict |
| --- | --- |
| Exempt plans that are known to repeat. | A judgement would switch off a check of the data. |
| `ChecksumRowsExec` | It rounds sums of doubles. A shuffle by such a sum sends the row elsewhere if the last bit changes, so rows would be lost and doubled. |
| Spark's own row checksums | Spark 3.5 and 4.0 lack them, and a setting turns them off. |
| A subclass of Spark's exchange, which sees each row with its partition | Not built. It must make its own `ShuffleDependency`, whose constructor differs between versions. |
| An exact checksum of a map task's rows, for the partitionings that follow from the rows | Chosen. |

The partition follows from the row for a hash or a range of expressions that run no code of the user's. A range's bounds come from a sample, but the driver
draws them once. Round robin follows from the task's rows, because Spark sorts them first. Any other shuffle gets no checksum.

`rand()`, ties in a window and sums of doubles need no rule. Under a shuffle, the checksum shows whether they really came out the same. In the stage that
writes, each task's files are taken from one attempt, and any attempt is a valid computation of its partition.

## A wrong first version

It gave no age to every shuffle with one content. But a map task may have read an older shuffle's first version, been read itself, and then been lost and never
run again. Its shuffle then has one content, which is a mixture, and no output in place is too old. So a shuffle with a missing output has no age only
if nothing under it has one either.

## Evidence

`SparkRowsWriteTest` loses all map output after two of six tasks.

| the shuffle | ages alone | trusting every shuffle | with checksums |
| --- | --- | --- | --- |
| by a key, round robin, by range, by a seeded `rand` | writes again | keeps its tasks | keeps its tasks |
| by a double that changes in its last bit | writes again | wrong rows | writes again |
| by a random UDF that is marked deterministic | writes again | wrong rows | writes again |

A shuffle that really differs in each rerun still makes every loss repeat the stages above it.
