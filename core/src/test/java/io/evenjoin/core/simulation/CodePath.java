package io.evenjoin.core.simulation;

/**
 * A path through the engine that a simulated job was seen to take. {@link ExactnessTest} requires that its cases take
 * all of them.
 */
enum CodePath {
    HOT_IN_BOTH,
    BROADCAST,
    PARTIAL_REPLICATION,
    COLD,
    DEFERRED_BY_BUCKET,
    REPARTITIONED_IN_PLACE,
    RANGES_FROM_PROFILE,
    RANGE_PARTITIONED,
    GATHERED,
    THREE_ROUNDS,
    PADDING_ACROSS_TILES,
    UNEXPANDED_TILE,
    SPLIT,
    HEAVY_BUCKET,
    BUCKET_STOPPED,
    TILE_OVER_BUDGET,
    SHARES,
    SPILL
}
