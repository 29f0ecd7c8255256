/**
 * Turns the exact counts of a round's shuffle into tasks. {@link Tiler} lays out the tiles of a hot key,
 * {@link TileBudgets} limits what each may emit, and {@link BucketTasks} does the same for the cold keys. Start at
 * {@link Tiler}.
 */
package io.evenjoin.core.tiling;
