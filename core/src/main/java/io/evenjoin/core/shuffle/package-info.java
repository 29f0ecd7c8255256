/**
 * What goes through a round's shuffle, and its exact counts. Spark moves the bytes.
 *
 * <pre>
 *   rows --> Mapper --> Frames, in one ShuffleBlock for each partition ------------> a task that joins
 *              |                                                                        ^
 *              +------> MapReport --> ShuffleCounts, on the driver --> tiling --> Fetch-+
 * </pre>
 *
 * Start at {@link Routes} for the partitions, {@link Mapper} for the workers' side, and {@link ShuffleCounts} for the
 * driver's.
 */
package io.evenjoin.core.shuffle;
