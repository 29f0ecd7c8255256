# Ordered fetches of small blocks

**Decision.** If a task's blocks average under 32 KiB for each map task, it fetches them as Spark does and sorts their rows by block. Larger ones are still streamed, one map task after another.

## The problem

[`FetchInOrder`](bug-new-two-uses-after-a-loss.md#the-fourth-fix-the-order-of-fetches) opened one reader for each map task. Each makes a request of its own, searches the list of map outputs and merges the metrics of all earlier readers.
With 600 map tasks and 100 reducers, a self-join of sums [took 2.4 times as long](check-of-sums-filters-and-upgrades.md) as in stock Spark.

## Options

| option | verdict |
| --- | --- |
| Keep more readers open. | It hides the waiting, but not the work, part of which grows with the square of the map tasks. |
| Send the map task's number as a column. | It changes Spark's exchange, and so what Spark can reuse. |
| Hold early blocks on the heap. | Compressed, they escape Spark's test for corruption. Uncompressed, nothing bounds them. |
| One reader, and Spark's spilling radix sort by block and position | Chosen: `ShuffleBlocks`. The reader names each block when it asks for the block's stream. |

Both ways give the same order, which matters because one use may have large blocks and the other small ones (`TwoHostsTest.alsoIfOnlyOneUseHasLargeBlocks`).
The limit of 32 KiB is an estimate, and was not tuned. Any other shuffle manager than Spark's own keeps one reader for each map task. That includes the one of the plugin for quick recovery, whose hedged fetches would otherwise be bypassed.

## Numbers

CPU seconds of the driver and two executors on a busy machine. Each build took turns with the mode `never` in one application, which was still warming up.

| | off | before | off | now |
| --- | --- | --- | --- | --- |
| a self-join of sums, with 300 map tasks and 50 reducers | 21.2, 17.4 | 32.2, 23.2 | 27.4, 20.7, 13.9 | 21.0, 16.8, 12.6 |
| one moving average against another, which also has [cheaper sums](sums-of-fixed-width.md) now | 7.1, 5.7 | 10.6, 8.3 | 7.7, 6.6, 5.6 | 7.6, 6.7, 6.3 |
