package io.evenjoin.core.simulation;

/**
 * A path through the engine that a simulated job was seen to take. {@link ExactnessTest} requires that its cases take
 * all of them.
 */
enum Mark {
    HOT_IN_BOTH,
    BROADCAST,
    NARROW_GRID,
    COLD,
    DEFERRED_BY_BUCKET,
    CUT_AGAIN,
    CUT_BY_RANGE,
    GATHERED,
    THREE_ROUNDS,
    PADDING_ACROSS_TILES,
    UNEXPANDED_TILE,
    SPLIT,
    HEAVY_BUCKET,
    BUCKET_STOPPED,
    TILE_DECLINED,
    SHARES,
    SPILL
}
